# The heap's growth paused storage nodes

**Found by** a model, in the metrics of a run at full size with a returning follower and five scanners. In one second the command p99 was 387 ms, and one node's loops had cycles of 330 to 350 ms.
Its pauses at the end of a marking added up to 332 ms, in which its heap grew by 285 MB. In a run with 20 s without storage nodes, all nine had such a pause of 0.40 to 0.75 s.

**Cause.** G1 grows the heap to 1.7 times its use in the Remark pause. `-XX:+AlwaysPreTouch` touches the new memory there, which takes about 1.1 ms per MB in these virtual machines.

**Fix.** `HeapPrefaulter` populates the committed heap with `MADV_POPULATE_WRITE` on its own thread, at the start and after each collection. The launcher keeps the JVM's option for other collectors and before Linux 5.14.
A JVM that selects the serial collector by itself, on one core or with under 2 GB, now touches nothing in advance.

**Rejected on paper.** A larger initial heap is wrong for small nodes, and only moves the threshold. A lower `MinHeapFreeRatio` makes G1 mark continuously.

| Longest Remark | Before | After |
|---|---|---|
| A program that grows a heap to 4 GiB, on a machine whose first touch is 25 times faster; alternating | 62, 57, 73 ms | 3.6, 6.7, 6.0 ms |
| Full size, the nine nodes of one run each | 79 to 439 ms | 19 to 39 ms, with up to 380 MB of growth |

**The command p99.9 did not improve:** 356 ms before, and 375 ms after. The second run had twice the steal time, and a node of the clients' site lost up to 3.2 of its 8 cores until it was demoted.
Three other seconds of the first run and one of the second, near 400 ms each, are examined in [entry 3465](3465-idle-shards-returned-at-once.md).

**Test.** `HeapPrefaulterTest` shows that the heap is found and populated. No test asserts the pause.
