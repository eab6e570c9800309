# Retained messages are removed in slices

**Found by** [a review](1410-retained-removal-undivided.md) (a model). Archiving and removing a full table of 16 MiB, or 66,401 messages, took 137 to 195 ms in one task.

**Fix.** A committed removal or archival handles 512 messages per task. It stays at the head of the table's queue meanwhile, and later changes wait behind it, as if their commit were late.
A snapshot therefore has the partial table and then the whole change, whose repetition gives the same result. No format changes.

Readers must not see a partial table. A subscription's scan and a payload read are refused and retried. Any other reader, and a new leader, first completes the removal in its own task.

Logging the removal in parts was rejected. The catch-all stream serves a deleted stream's topics again at once, so readers would have seen the messages of the later parts.

**Cost.** Retained scans of that shard wait for the removal and their next retry.

**Still in one task:** finding a device's topics, and the restoration and the expiry of an archive.

**Tests.** `RetainedExpiryTest` counts the removals per task, and `RetainedTableTest` restores a snapshot after every slice.
