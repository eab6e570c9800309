# An inherited reservation blocked a device's SUBACK, and so its readings

**Found by** a tester, as a regression of [entry 3420](3420-overlapping-commits.md). Two of five nodes died, and a shard of `commands` had no leader. Two of 20 devices got no SUBACK for a filter that they had, and no PUBACK behind it.

**Cause.** Every SUBSCRIBE waited for the session's inherited reservations, because a retained scan starts a cursor below the reserved record. Only the unavailable shard can decide them.

**Rule.** No SUBSCRIBE waits for a reservation. Waiting only for overlapping filters would still block the usual device, which subscribes to its commands at each connect.

**Fix.** The scan waits instead: `BacklogReader` does not read a source in which the session has a reservation. The confirmation moves that cursor and its scans past the record, in the log entry of the `Route`.
A poll does not exclude the topic meanwhile, which has no test of its own. A new filter cannot cancel a sent reservation, because its barrier already waits for every overlapping shard. No format changes.

**Limit.** The session's later deliveries still wait behind the inherited entry, as they do behind a routed one whose payload is unreadable.
In the rerun, all 20 devices had their SUBACK and PUBACK, and three lacked a message of another stream during the outage. One does without reservations.

**Tests.** In `EntryReservationTest`: `shouldAnswerSubscribeWhileSourceOfInheritedReservationIsUnavailable`, `shouldNotSendOlderRetainedMessageAfterReservedOne`, and the random failover test, which now subscribes during outages.
