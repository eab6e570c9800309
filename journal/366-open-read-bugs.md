# Open bugs of reads during faults

**Found by** the authors and reviewers of journals 12, 33, 35 and 36 (models). Each now has a test that is expected to fail. The obstacles are reasoned. Journals 583, 585 and 586 continue the first three.

| Bug | Test | Obstacle |
|---|---|---|
| `late-outside-commit-lowers-offset` | `OffsetRewindTest` | Until the close arrives, it equals a rewind (`commit-ambiguity.pml`). |
| `cut-off-leader-reports-stale-end` | `ReadsWithoutQuorumTest` | A confirmation in every Fetch, for each partition at its end, would fix it. A high watermark of -1 instead would withhold end-of-partition events while another partition has records. |
| `isolated-node-serves-deleted-records` | `RewindDuringDeletionTest` | The node cannot tell this from stopped peers, for which P5 requires the read (`retention.pml`). |
| `deleted-retained-message-reaches-scan` | `RetainedTest` | A probe would have to report collections since the scan's read, and the scan then be repeated. The test applies the collection to in-memory shards. |
| `silent-coordinator-holds-request` | `OutageKnownIssuesTest` | No other node can end the request. The Java consumer waits 5 minutes for a join, and librdkafka a session timeout for a heartbeat. |
| `restarted-consumer-needs-quorum` | `OutageKnownIssuesTest` | A cut-off node would assign partitions twice, and return offsets below acknowledged ones. |
| `out-of-sync-survivor-serves-nothing` | `OutageKnownIssuesTest` | `canServeReads` does not tell a lagging replica from one whose log is not intact. |
| `damaged-image-serves-nothing` | `OutageKnownIssuesTest` | A second copy would fix it. A replay of the voter's log may lack an acknowledged revocation. |
