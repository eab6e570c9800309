# A new stream served the records of a lost one

**Found by** the tester who followed up earlier finds (a model). After `accept-loss` rolled the controller back, a new stream got the id of one
whose creation was lost, and with it 100 records.

**Cause.** A shard's log is named by its stream id, which is a counter in the controller's log.

**Fix.** [`SkipIdentifiers`](128-accept-loss-reuses-producer-ids.md) skips at least 4,096 stream ids.

**Test.** `IdentifierReuseTest` fails without the fix.

**Regression.** The nodes then [deleted the lost stream's logs](540-lost-creation-deletes-records.md).
