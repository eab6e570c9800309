# Without a quorum, HTTP reads skipped the shards that the survivor followed

**Found by:** the tester of request histories (a model).

**Symptom:** With two of three nodes killed, kcat read 60 records and the HTTP API 20.

**Cause:** The route asked only the last known leader, and the scan served only on a leader.

**Fix:** The route then asks the other in-sync replicas, which serve what they know to be committed.

**Test:** `VerdictsIT.shouldReadEveryShardButReportNoEndWithoutQuorum`.
