# A rewind in a transaction had no audit line

**Found by** a model tester.

**Cause.** Only OffsetCommit compared the offsets with the stored ones.

**Fix.** TxnOffsetCommit does too. The line is written when the offsets are staged and names the transaction, because the commit is decided on a node that does not know the author.

**Test.** `OffsetRewindIT`.
