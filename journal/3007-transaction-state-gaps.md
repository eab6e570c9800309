# A seal forgot transactions, and a staged rewind held no records

**Found by** a model tester, by reading. Neither was seen on a cluster.

**Causes.** A deleted stream's seal discards the table of transactions, so a replica with older metadata took every batch for committed.
And retention looked only at committed offsets, although a transaction's commit is acknowledged before its offsets take effect.

**Fixes.** The table that replaces a used one knows no outcome, so isolated reads stop at the first transactional batch. That mark is not in snapshots. Retention waits at the lowest of a group's committed and staged offsets.

**Tests.** `StreamShardStateTest.shouldNotTakeOpenBatchForCommittedAfterSeal` and `TransactionTest.shouldHoldRetentionAtStagedRewind`.

**Cost.** None.
