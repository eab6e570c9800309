# On full disks an abandoned transaction never ended

**Found by** a model tester. Retention stopped at the open transaction, and neither its timeout nor an operator could abort it.

**Cause.** Markers need only the preallocated write-ahead log, but the coordinator's decision required a writable shard.

**Fix.** A coordinator decides, and answers what changes nothing, whenever its shard accepts removals. Every other change still needs free space.

**Test.** `TransactionTest.shouldEndTransactionOnFullDisks`.

**Cost.** None.
