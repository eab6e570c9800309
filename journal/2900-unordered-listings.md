# The collector deleted live objects of a bucket with unordered listings

**Found** by a model tester, with a mock of an S3 directory bucket: 183 to 842 of 1,300 unexpired objects were deleted. No run has used Amazon's service.

**Cause.** `ShardCollector` took the last key of a full page for its upper bound, and every key of the page above it for an orphan. `S3Store` passed on whatever order the server had.
The latest owner, cut and head depend on that order too.

**Fix.** `S3Listings` establishes the order. It checks a full page of every response, and `start-after`. For a directory bucket, and after any violation, it reads one directory level at a time and sorts it.
The collector also deletes an orphan only within the range of keys that it has compared.

Refusing such buckets by name would have left other servers undetected, and existing clusters without their store.

**Also.** `S3Store` reports the SDK's exceptions as `IOException`, so that `onelog restore` repeats a request after a 409. `DirectoryStore` no longer takes a failed `stat` for an absent directory.

**Cost.** A request for one key now transfers up to 1,000. On an unordered server, each listing of a shard reads all its keys.

**Test.** `S3StoreTest`.
