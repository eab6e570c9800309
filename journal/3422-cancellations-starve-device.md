# Canceled reservations kept a connected device from getting any command

**Found by** a tester, as a regression of [entry 3420](3420-overlapping-commits.md). At 100 commands per second to one device, with sites 40 ms apart and no fault, 708 of 1,500 expired.

**Cause.** A record without a reservation cancels those of the later records in flight, which then do the same. Nothing was sent while any cancellation was uncommitted, and one always was.

**Rule.** An uncommitted cancellation holds only the entries from its own sequence on.

**Fix.** `Dispatcher.holdUntilCommit` keeps those sequences. A later reservation has a higher one, so it cannot delay an entry that is already in the inbox.

**Left as it is.** The cancellations still continue until no command of that device is in flight. Such commands take both commits in series, as before entry 3420, and log up to three more operations each.
Ending that needs a record of every notice that got no reservation.

**Tests.** `EntryReservationTest.shouldSendWhileCancellationsOfLaterEntriesAreUncommitted`, and the random `shouldReportEachCommandOnceAndKeepSendingUnderSteadyLoad`.
