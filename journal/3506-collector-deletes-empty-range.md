# The collector could delete a listed range without records

**Found by** a model, by reading ([3230](3230-testers.md)). Reproduced in a unit test only.

**Cause.** `mayListKeyOfPage` assumed that a manifest's first range ends above the manifest's base offset. A range without records ends at it. If that range was the last of a page of 1,000 keys,
the manifest was not read, and the range passed for an orphan. It held no record, but entries that a replica or a restore reads by index.

**Fix.** The bound includes the base offset.

**Test.** `ShardCollectorTest.shouldKeepRangeWithoutRecordsThatStartsManifestAndEndsPage` failed before the fix.
