# An invisible planned restart

**Problem.** A stopping node released its devices first and its shards last, because the preferred leader would otherwise have got them back. It never handed over the
controller. After its restart it got all leaderships at once, with interpreted code. And the stop check recorded nothing, so two pods could both pass it.

**Order.** A stopping follower now declines leaderships in its acknowledgments, through the flag that a stalled disk already used. That needs no new format, so it also works
during the upgrade to version 2. Shards move first, then the controller, whose elections they need, and then the devices. Shards return in up to 16 steps that
depend on their index, which needs no coordination between leaders. The steps follow a timer, not the compiler's progress.

**The lease** is cluster version 2, which gives the upgrade tests a real format change.

| Option | Outcome |
|---|---|
| `GET /health/stoppable` takes the lease | Rejected: any monitor would take it. The hook uses a `POST` that only loopback clients may send. |
| One lease per cluster | Rejected: gateways could not restart together. The check counts every holder as stopped instead. |
| The controller expires the lease | Rejected: a slow stop would outlive it. The holder returns an unused lease, since only it knows that it is not stopping. |
| SIGTERM waits for a lease | Rejected: the cluster could never be stopped. SIGTERM records a forced one. |

**Measured** once, with `dense` at 3,000 devices and 4,000 readings/s, on a machine with a load average of 40 to 70. The old build was 9eb75ea2 without the code of version 2.
Six restarts gave a clean audit, and 10,618 disconnects for 10,618 devices on stopping nodes. On connected devices, the p99 was 39 ms for acknowledgments and 47 ms for commands, and the
maximum 422 ms. The separate gains of the three changes were not measured. An earlier run, at a load average of 180, aborted because a node had not regained its former number of
leaderships after 120 s. The cause was not established; a step needs up to 15 s without a lag of 750 ms.

**Checker.** In the simulator, all nodes but one gateway ask for a lease at once, the holders stop, and clients must be served. At 75563cbf, seeds 4, 13, 22, 29, 38, 48 and 59 of the first 60
fail if the check ignores leases.
