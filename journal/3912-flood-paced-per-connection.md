# Large publishes are paced across connections

**Found by** [a review](1407-flood-paced-per-connection.md) (a model).

**Cause.** [Pacing](47-flood-pacing.md) limited each connection after its first MiB, and not their sum.

**Fix.** A gateway loop's `LargePublishQueue` grants four times one connection's rate, after a burst of 4 MiB. Every packet of 128 KiB or more takes a turn as soon as its header has arrived, and waits in its socket.
A connection with smaller packets takes one for each MiB that its own pacing has delayed, so an ordinary reading never waits. A turn comes within a third of `hold_timeout`, and a connection that is about to end needs none.

**A failed attempt** queued complete packets, and released them early once they took a third of the input memory. It passed the module tests, but a hundred connections always exceeded that limit.

`byte-flood` at scale 100 ran for 15 s beside 1,000 devices, with `-Xmx1500m`. Three nodes and the generator shared four vCPUs of a busy host. **Each row is one run**, and none had an election.

| Build | Command p99, ms | Maximum, ms |
|---|---|---|
| Before | 1,180 | 1,688 |
| Queuing complete packets | 1,020 | 1,319 |
| Queuing at the header | 430 | 651 |

In the last run, the flood's first two seconds had a p99 of 627 and 322 ms, and no later second exceeded 180 ms. So the start of such a flood still misses 200 ms on this machine.

**Cost.** While other publishes are slow, a large one can wait for 10 s, and so can the packets behind it. With other publishers present, large publishes start at 8 MiB/s per loop, and that rate doubles about every 0.4 s.

**Test.** `FloodPacingTest`.
