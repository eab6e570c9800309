# Disabling uploads dropped the uploaded history from the backup

**Found** by a model tester. A restore had 0 of 10,000 uploaded records, and then deleted their objects.

**Cause.** Without uploads, a backup has no entries. A log has no hole, so it began after the snapshot, and the ranges before it counted as expired.

**Fix.** The backup covers the offsets from the last range to the snapshot with placeholders, as an accepted loss does for unreadable entries. The format is unchanged, and the next backup repairs an earlier one.
Copying the records instead would put into the store what the setting keeps out of it.

**Cost.** The placeholders' offsets count as records in lags.

**Test.** `RestoreAfterChangeTest.shouldKeepUploadedRecordsOfStreamThatNoLongerUploads`.
