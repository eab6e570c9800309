# A test of connection order ran inside the unordered window

**Found by** a CI run at a load average of 170. The `unanswered` case of `ConnectionOrderIT.shouldRetainMessageOfNewerConnection` retained "old" for 3 of 10 devices.

**Cause.** The test counts its 700 ms pause from before it freezes the gateway. On a slow machine, the gateway can resume within 250 ms of the last old CONNECTs.
`PendingConnect.canRaiseLimit` then lets them follow the newer connections, although those awaited CONNACK. That is the window of the open issue
`overlapping-connects-swap-order`; the test covers CONNECTs that are delayed beyond it. The CI logs do not time the CONNECTs, so the cause of that run is inferred.

**Fix.** The `unanswered` case keeps the gateway frozen for at least 300 ms after the last publish. The product is unchanged, and the issue stays open.

**Check.** A model that did not propose the change added a temporary 700 ms sleep after the freeze, and alternated both versions on one cluster:

| Test | Failed runs |
|---|---|
| Before | 4 of 5, each with 10 of 10 "old". Their paused actions took 100 to 199 ms, and that of the passing run took 333 ms. |
| After | 0 of 5 |

**Strictness (reasoned).** The workload and the assertion are the same, and so is the pause if the freeze and the action take at most 400 ms.
A slower run pauses up to 300 ms longer. The gateway discards unanswered CONNECTs outright only after a pause of over 2 s, so a normal run still tests the epoch limit.
