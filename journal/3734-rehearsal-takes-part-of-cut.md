# A rehearsal took a part of a cut for a whole backup

**Found by** a model, as a lead. In the simulator, a rehearsal had 30 of 48 records, and lacked some from before its reported time.

**Cause.** The original replaced its cut while the shard was loading it. The loader then turned to the latest backup, for which a log is complete once it reaches its own snapshot. The part of the old cut did, so nothing more was loaded.

**Rule.** A load that has begun and not ended leaves an incomplete log, whatever it holds.

**Fix.** `LogLoader` remembers those shards, and loads them again.
Comparing the log with the latest backup instead would need no memory, but would also reload a complete replica that has voted and restarted.

**Remains.** If all replicas of a shard restart in that state, a rehearsal still starts from the older backup. A real restore has fenced the original, so its cut stays.

**Test.** `RestoreAfterChangeTest.shouldLoadLatestBackupIfRehearsalLosesItsCutDuringLoad` failed before the fix.
