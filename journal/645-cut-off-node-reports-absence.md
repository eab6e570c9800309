# A cut-off node reported existing streams and groups as absent

**Found by:** the testers of the operator's tools and of clients (models), independently.

**Symptom:** For a stream and a group that were created during a partition, the cut-off node gave HTTP 404, empty listings and the group state `Dead`.

**Cause:** These lookups used the local image without checking that it was current.

**Fix:** A controller barrier precedes each such answer, and its failure is a retriable error. `ApiContext.confirmAbsence` repeats a route that
ended in 404 after a barrier, so reads of known streams still need no quorum. Kafka's group administration uses `ClusterView.synchronizeMetadata`.
Metadata, DescribeConfigs and OffsetCommit use the lease that the creation of a stream waits for. A check of `isIsolated` would have left the time before its timeout.

**Tests:** `StaleAbsenceTest` (10 of 12 cases failed first) and `VerdictsIT.shouldReportNothingAsAbsentWithoutQuorum`.

**Cost:** One controller entry per listing, group description or 404. None of them works without the controller.
