# Repairs inflated a log's size

**Found by** the tester who followed up earlier leads (a model). After repairs of large entries among small ones, `retention.bytes` deleted
101 records of a partition that was below its limit.

**Cause.** A repair splits a segment. The parts got shares of its bytes by their entry counts, and the repaired entry was added with its
real size.

**Fix.** The first part counts all bytes, so the total stays and retention treats the parts as the one segment that they were. A truncation
had the same estimate, and now uses the file's span index if that is in memory.

**Test.** `DiskLogStoreTest.shouldKeepSizeThroughRepairsOfEntriesOfMixedSizes` and `shouldNotCountLargeEntriesThatWereTruncated`.

**Limits.** Truncations have [their own fix](541-truncation-inflates-size.md). Sizes that an earlier release has inflated stay until their segments are deleted.
