# A command was reported as dropped, and then delivered through a shared subscription

**Found by** a tester, as a remainder of [entry 3423](3423-dropped-command-is-delivered.md). A device reconnected with Clean Start and joined a shared subscription while its command was committing on slow disks.
In two runs, 7 and 9 of 10 commands had both outcomes.

**Cause.** `EntryReserver` looked only at the later session's plain subscriptions, so it reported the ended session's deferred outcome.

**Rule.** If a session ends before it can have been sent a reserved entry, and a later session of its client id has a matching membership, the record is routed as if it had had no reservation.

**Fix.** Routing cancels that reservation instead of confirming it. The outcome is then the group's, or `no_subscriber` if the group starts after the record. No format changes.

**Rejected by reading:** omitting the outcome whenever a membership matches. A membership is logged before its group's barrier, so the group may never get the record, which would then have no outcome.
For the same reason, an entry that may have been sent keeps its outcome.

**Tests.** In `EntryReservationTest`: `shouldReportOneOutcomeIfLaterSessionGetsCommandAsShareMember`, which fails without the fix, and `shouldReportOutcomeIfShareGroupStartsAfterCommand`.
Two reruns of the tester's script had only `delivered`, for 10 of 10 commands each.
