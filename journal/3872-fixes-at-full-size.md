# The fixes of cluster version 6 at full size

**Question**, written before the cluster started. Several fixes act only at scale: the hold on expiry behind a silent gateway, paced disconnects, budgets per user, and the second queue of outcomes.
Do 2,000,000 devices still get through the loss and return of a site, a storm, and an outage of all storage nodes, with clean audits? One machine holds under half of them.

**Yes.** The layout is that of [entry 3600](3600-where-the-time-goes.md#method), without selecting machines, which lost 4 to 7% of their time to steal. **Each row is one run**, and no older build ran beside it.
The build had all fixes up to entry 3966, with the pacing of large publishes that was undone later, and none from 3980 on. Every audit was clean, every session resumed, and every run missed latency gates.

| Scenario | Reconnects | Result |
|---|---|---|
| A fifth of `grid`; a site is frozen for 40 s and returns | 666,695 | A command in the other sites waited at most 1.7 s, and in the lost one 5.3 s. There was no second storm. Consumers were up to 28 s behind. |
| `fleet`; a storage node and 21 of 189 gateways are killed, and return after 20 s | 221,944 | Devices were back within 2.8 s. A command waited at most 2.3 s. |
| The same with 21 of 126 gateways | 333,885 | 90% were back after 25 s, and the last after 104 s. Each machine's five remaining gateways needed about 19,000 sockets each, near the limit of 20,000 files. That is the likely cause, but it was not traced. |
| `fleet`; all storage nodes are frozen for 20 s | 2,000,169 | The last device was back 44 s after it had left. |
