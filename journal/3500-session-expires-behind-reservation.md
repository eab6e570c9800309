# A session expired while its CONNECT waited for a retained will's reservation

**Found by** a model tester ([3230](3230-testers.md)): 20 of 20 sessions lost their commands, although each device had reconnected in time. The will's stream had no quorum.

**Cause.** After 500 ms a gateway stops reporting such a CONNECT, so that one stream cannot stop [all timers of a shard](3210-deadlines-overtake-waiting-connects.md). Nothing took the report's place for its own session.

**Rule.** No deadline overtakes a CONNECT that arrived before it, whatever the CONNECT waits for.

**Fix.** `SessionLifecycle.checkDeadlines` asks the arbiter for the age of the client id's oldest held CONNECT, whatever its reason. If that preceded a due deadline, it logs `StartTimers` again.
It does the same when a suspended CONNECT leaves the arbiter undecided: it times out, its channel closes, or its gateway must repeat it.

Merely skipping a session with a held CONNECT was rejected on paper. The overdue deadline would apply in each gap: between `RepeatRequest` and the repetition, after a failover, and between the CONNECT timeout and the device's retry.

**Other waits.** Those in a gateway are reported. The wait for predecessors follows the commit that accepts the CONNECT. A CONNECT that is refused with "server busy" has not waited, writes nothing, and restarts no timer.

**Cost.** If the device does not return, its delayed will and its expiry count from the end of its last CONNECT, as if that had been accepted. No format changes.

**Tests.** Four in `WillReservationTest`, which all failed before.
On six real nodes, with the three replicas of the will's stream paused for 20 s and an expiry of 10 s, 20 of 20 sessions lost their command before the fix, and none after it, also with a pause of 45 s, which exceeds the CONNECT timeout.
A first script paused only two of them and showed nothing, because the shard got a new replica within seconds.
