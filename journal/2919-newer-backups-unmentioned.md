# A restore did not mention the newer backups

**Found** by a model tester. While one shard was unavailable, the last cut lacked 486 orders that `--latest` had, and the output did not say so.

**Cause.** The hint compared the cut with the oldest shard's latest backup, which is that of the shard that blocks the cuts.

**Fix.** The command counts the shards whose backups are over 3 minutes newer than the restored time, and names the others.

**Test.** `RestoreClusterCommandTest`.
