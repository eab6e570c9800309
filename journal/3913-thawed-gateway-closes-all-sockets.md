# A thawed gateway closed all its sockets at once

**Found by** [a site's return on separate machines](2601-site-loss-on-separate-machines.md), where a gateway closed 140,000 sockets together and caused a second reconnect storm.

**Cause.** The expiry of the gateway's lease, and the loss of a shard's sessions, closed each socket in the task that ended its connection.

**Fix.** The connections still end at once, as the lease requires. `IdleSocketCloser` spreads the closes of idle sockets over at most 10 s, at 1,000 per second and loop or more.
The first 100 close at once. So does a socket whose client waits for an answer or sends a byte, or whose descriptor a new connection needs.

One of three nodes had 8,000 idle devices, and was frozen for 34 s. Each row is one run, with the seconds from the thaw until that part of the sockets was closed.

| Build | 10% | Half | 90% | All |
|---|---|---|---|---|
| Before | 0.07 | 0.14 | 0.21 | 0.27 |
| After | 0.39 | 2.03 | 3.68 | 4.20 |

**Cost.** An idle device learns of the loss up to 10 s later. A QoS 0 publish that it sends meanwhile is lost, as one during the freeze may be.

**Still open.** The run on separate machines was not repeated. Devices that time out on [saturated storage nodes](2840-congestion-collapse.md) close their own sockets, which this does not affect.

**Test.** `MassDisconnectTest`.
