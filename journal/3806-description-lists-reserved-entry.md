# A device's description listed an uncommitted offset

**Found by** a model reviewer of [the reserved entries](3420-overlapping-commits.md), by reading.

**Cause.** The description listed every inbox entry. A reserved one names a record that may be truncated. It also showed an entry that a rule had withheld as `sent`.

**Fix.** It omits a reserved entry unless the connection was sent it, and asks `Receiver.hasSent` for the state.

**Cost.** None.

**Test.** `EntryReservationTest.shouldDescribeNoEntryWhoseRecordMayBeUncommitted`.
