# Aborted transactions blocked new producers, and long transactional ids stopped a node

**Found by** a model tester, with heaps of 512 MiB. After 1,080 aborts in 120 shards no new producer could write. Ids of 32,000 characters in 240 shards ended in `OutOfMemoryError`.

**Cause.** Both were charged to the share `producers` and never admitted. A shard listed 1,024 aborted transactions whatever its share, and a known producer opened a transaction without a look at the budget.

**Fix.** Once a pool is a fifth full, a shard's list may take a tenth of its equal part. Each marker trims it, and from cluster version 4 on a new producer does too, which repairs stored state.
A batch that opens a transaction needs room for an id of over 440 bytes, and is otherwise refused retriably. An id beyond Latin-1 is charged two bytes per character.

That alone still ended in `OutOfMemoryError`, with no transaction open: each shard's `TransactionCheck` carries a copy of the id. So a loop has only 128 Ki characters of long ids in unanswered checks,
and every waiting batch is charged for its id.

**Tests.** `TransactionalProducerMemoryTest.shouldAdmitNewProducerAfterManyAborts`, `shouldRefuseTransactionOfKnownProducerIfItsIdDoesNotFit` and `shouldSendChecksWithLongIdsInTurn`.

**Cost.** On a crowded node, `read_committed` readers of older aborts search the log for markers sooner. A transaction whose id does not fit its partitions times out.
