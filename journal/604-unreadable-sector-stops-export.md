# `log verify` and `log export` stopped at an unreadable sector

**Found by** the author of the node's handling of read errors (a model), by reading.

**Cause.** `LogScan` continued after a checksum mismatch, but passed on an I/O error, which ended the command for all remaining segments and shards.

**Fix.** After a read error it reads span by span, and reports only the unreadable ones. If the sector is in a part of the segment that its
index file does not cover, as after a power loss, the whole segment is reported, and the scan continues with the next.

**Test.** `OfflineStoreTest.shouldReportUnreadableSectorAndContinueInSameSegment`.
