# A confirmed reservation could make a retained scan skip moved keys

**Found by** a model reviewer of [entry 3424](3424-inherited-reservation-blocks-subscribe.md), by reading. It was not run on real processes.

**Cause.** The confirmation of an inherited reservation restarts the session's retained scans, and they took the present shard count. After another split, the parent would omit the keys that had moved, and the children have no scan.

**Fix.** From cluster version 6, `StartRetainedScan` carries the scan's own count.

**Cost.** One byte per operation.

**Test.** `EntryReservationTest.shouldKeepShardCountOfRetainedScanThatConfirmationRestarts`. It checks the logged operation, because that fixture has no hand-offs.
