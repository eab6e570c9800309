# `log verify` missed a damaged copy of the manifest

**Found by:** the tester of storage (a model).

**Symptom:** With 16 bytes of `log/manifest` overwritten, `verify` printed "no damage".

**Cause:** The reader returned the first intact copy, and ignored the other.

**Fix:** The offline commands report copies that differ, and a starting node rewrites the file.

**Test:** `OfflineStoreTest.shouldReportDamagedCopyOfManifestUntilStartRewritesIt`.
