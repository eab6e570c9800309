# A truncation inflated a log's size

**Found by** the author of [the same fix for repairs](150-repair-inflates-retention-size.md) (a model). `retention.bytes` could then delete early.

**Cause.** Without the span index in memory, the rest of a cut segment got a share of its bytes by entry count. The first part of a repaired
segment also kept counting later parts that had been truncated.

**Fix.** A cut segment counts only what is proven: whole spans, and one header for each other entry. The truncation starts a read that
loads the index and raises that bound.

**Tests.** `DiskLogStoreTest.shouldNotCountLargeEntriesThatWereTruncatedAfterRestart`, which was an expected failure, and the two tests after it.

**Cost.** The size can be too small by one span, or by the cut segment if it had been repaired or its index cannot be loaded. Retention then keeps that much more until the segment is deleted.
