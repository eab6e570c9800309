# A command was reported as dropped, and then delivered to the same client id

**Found by** a tester, as a regression of [entry 3420](3420-overlapping-commits.md). A device reconnected with Clean Start and subscribed while its command was committing on slow disks.

**Cause.** The session's end deferred an outcome into the reservation. The record then committed, that outcome was reported, and the new session got the record too.

**Rule.** A record that a later session of the client id gets has no outcome for the ended session. That subscription's barrier preceded the record's commit, so the ended session was never sent it.

**Fix.** `EntryReserver` omits the deferred outcome in that case. Canceling at the session's end, as the tester proposed, would not cover an inherited reservation.

**Tests.** `EntryReservationTest.shouldReportOneOutcomeIfLaterSessionOfClientGetsCommand`, and the random `shouldReportEachCommandOnceAndKeepSendingUnderSteadyLoad`.
