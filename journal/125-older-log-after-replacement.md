# A `log/` from before a disk replacement passed as current

**Found by** the tester of storage (a model). The restored node won elections, both intact nodes were isolated, and 999 acknowledged records vanished.

**Cause.** The identity file recorded only the write-ahead log's position. A new store starts at 0, so an older copy could have the greater one.
The same held after a rollback that had been detected.

**Fix.** The identity file, now of format 4, also records the log's id. A resize keeps the id. A new store, a lost write-ahead log and a
detected rollback take a new one, so positions under one id only grow. Another node's `log/` is now flagged too.

**Test.** `DurablePositionTest.shouldFlagCopyWithGreaterPositionFromBeforeErasureOrRollback` fails in both cases without the comparison of ids.

**Cost.** A start that detects a rollback writes a checkpoint and a new write-ahead log.
