# An aborted command stayed pending

**Found by** a model tester. After a transaction of 12 s was aborted, `device list --pending` listed all ten offline devices until they returned.

**Cause.** `ExpiryTable` kept an undecided record as it keeps a committed one, so it was never read again. In a stream without outcomes nothing read it at all.

**Fix.** Each pass reads undecided records again. A stream without outcomes gets a paused `ReportedStream` at its first undecided record, so that the passes cover its later ones.

**Cost.** One read per 5 s for the records of open transactions that offline sessions refer to.

**Test.** `TransactionalCommandTest.shouldRemoveCommandOfOfflineDeviceAfterLateAbort`.
