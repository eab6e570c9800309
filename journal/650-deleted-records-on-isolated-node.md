# Failed attempts: hide deleted records on a cut-off node

**Bug:** `isolated-node-serves-deleted-records`; see [586](586-undecidable-kafka-requests.md). A model built both attempts and ran them in the simulated runtime.

| Attempt | Result |
|---|---|
| Retention deletes only while every follower responds. | With one follower cut off, the log start was still 0 after 40 s at a retention of 1 s. One stopped node would thus end in full disks and refused writes. |
| An isolated node serves a shard only if each other replica is connected or refuses connections. | The bug's assertion passed, but two cases of `ReadsWithoutQuorumTest` failed: beside silent peers, the node no longer offered its replica. Hosts without power are silent too, so this gives up the reads that P5 promises. |

**Verdict:** Both were discarded, and the bug stays open. Either the deletion waits for the silent node, or that node stops reading.
