# Health reported a full disk until the node restarted

**Found by:** the tester of storage (a model).

**Symptom:** After a disk had been low on space for 4 s, health stayed `degraded` with 703 MiB free.

**Cause:** The report read a counter of transitions as the current state.

**Fix:** It reads the gauge `onelog.storage.disk.low`.

**Test:** `LoadSamplerTest.shouldReportFullDiskOnlyWhileSpaceIsLow`.
