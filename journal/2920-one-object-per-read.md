# A backup wrote one object for each read of the log

**Found** by simulator seed 1214: no cut for 30 s.

**Cause.** The cut waited for the backup of a compacted shard with 473 small entries. With a small `chunk_bytes`, each read became an object, which takes several requests in sequence.

**Fix.** Reads share a part until it has 16 KiB. The default `chunk_bytes` is larger, so only short segments and small settings are affected.

**Test.** Only that seed, on the build that failed. No test isolates it.
