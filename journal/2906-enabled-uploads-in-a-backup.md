# An idle shard renewed its empty backup after uploads were enabled

**Found** by a model tester. The restored time followed the change, and the stream had 0 of 1,000 records.

**Cause.** A shard without new entries writes only a new head for its last backup, and a cut extends that backup. It had been made while the setting kept the records out.

**Fix.** A backup records whether it has the content. One without it no longer counts once the stream has content to back up, for a new head or for a cut.

**Test.** `RestoreAfterChangeTest.shouldBackUpRecordsOfIdleStreamOnceItUploads`.
