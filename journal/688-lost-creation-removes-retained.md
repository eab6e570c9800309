# A lost stream creation removed older retained messages

**Found by** the tester of the recovery fixes (a model). A stream was created over topics with retained messages, and `accept-loss` then rolled that creation back.
Only 6 of the 20 messages remained, although every replica had stored them before the first fault.

**Cause.** A skipped stream id counts as deleted, and a catch-all shard removes the messages that a deleted stream had inherited.

**Fix.** For a skipped id the shard logs a `TransferCancellation`, which keeps the messages. Those that it had already removed as superseded by the lost stream stay removed.

**Test.** `RetainedTransferTest.shouldKeepMessagesOfStreamWhoseCreationIsLost` fails without the fix.
