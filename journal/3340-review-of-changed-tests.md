# Review of the changed tests, promises and formats

By a model that wrote none of the changes, for the commits from 931bc828 to b440bd1d. A verdict comes from reading unless it names a run.

## Tests that were weaker

| Test | Weakness | Now |
|---|---|---|
| `GrowthTraffic` in `KILL_DURING_GROWTH` | It accepted every gap. A gap counted only if the proxy had seen the message, and the proxy decoded each publish as one of `readings`, so on other streams it recognized none. For the same reason it had never known an acknowledgment there. | The proxy knows the stream. An unidentified publish is a violation, which failed the run before that fix. Three faults then passed, one with security and an object store. |
| `GrowthTraffic` in `StreamGrowthIT` | A message that was first sent after a reader had skipped it could be lost unseen. | A violation. One run passed. The one gap that caused the change stays unexplained; a publish that Paho refused would fit. |
| `ClusterNode` | Every wait ignored HTTP timeouts, so a ready node could leave a request unanswered. No run had failed for that limit. | The limit of 5 s applies again. |
| `RestorePhase` | Once any stream had had its uploads off, every stream could lack a suffix. | Its author restricted that to the affected streams, which earlier could lack all records. |
| `HealthFindingsIT` | The new code `links_cut` is exempt, so no test produces it on real processes. | Open. `NodeConditionsTest` covers it with constructed reports. |

## Other changed tests

| Test | Verdict |
|---|---|
| `ForwardedRequestTest`, `AclTest`, `FollowerFetchTest`, `OutcomeEventTest` | As strict. Each expected the bug, and now requires the right answer exactly. |
| `TransactionTest` | The late copy's assertions are unchanged. The live client moved to an older connection, because a newer one needs no retry. |
| `SessionRestoreTest`, `StreamRestoreTest` | Stricter: a restore without a cut must deliver the queued message too, and the failed node is always a storage node. |
| `RepairPhase` | Stricter. `Quorums.canElect` holds wherever the former count did, so more shards must be repaired. |
| `replication.pml` | `SHARED_SITE` only adds transitions, and each new rule has a mutation. It is not checked together with a lost disk. |
| The tiering checkers | Unchanged |
| All others | Only signatures, helpers or added cases |

**The seeds of `FaultScenariosTest`'s clock correction.** Each seed is checked in full, so 16 check more than 4. The product's clock logic did not change with that widening: the seeds draw other nodes.
In a run of seeds 1 to 16, the correction was needed in 8 on e9580596 and in 7 on 06fad6ff, where seeds 1 and 2 need it. The drawn nodes alone do not decide it, on either build.

## Weaker promises

In the [guarantees](../docs/concepts/guarantees.md), against e9580596:

- A session may outlast its expiry by a further 0.1 s, and by the stall of a crashed leader's last commit.
- P6 lets devices be disconnected after one failed link, where it named several. It no longer says that leaderships return, or that the gateway first fails its readiness.
- The page no longer states that a rewind holds the records that a leader serves, or that a Fetch's high watermark at the end of a log covers every acknowledged message (P4, P2).
- Nor that a refusal precedes any write to a log, or that existing sessions and groups continue when their memory is full (P7).
- Nor that recovery is automatic after any order of stops (P8), or that a revocation holds across a restart.

The five time windows of the fault model were already limits or known issues. The fixes weakened these statements elsewhere:

| Subject | Now |
|---|---|
| Transactions | A late EndTxn can end the next transaction behind a proxy, after changes of coordinator. A reused sequence can force an abort, and a long id can time out. "A late Produce is refused" stands without its known exception. |
| Splits | A group's wait, and so its key order, ends after 20 s if the parent has deleted its next record. A reconnect storm can close connections. A child's earliest offset precedes its records, and a split stream cannot become compacted. |
| Kafka | Below Fetch version 11 a position stays before skipped offsets. A name with outcomes never restarts at offset 0. One batch may exceed the bound on connections' memory. A lagging consumer is no longer sent to the leader. |
| Events | A range waits for unfinished commands, a deleted stream's unmatched command is a gap, and a change of the setting can time out. |
| MQTT | A silent receiver stays connected only while 4 KiB are outstanding. |
| HTTP | Reads can wait 30 s and get 503, and an unread response can lose its connection. Large text with many control characters comes as base64. |
| Operations | A drain waits for a dead node of its rack. A `file:` store needs hard links, and the systemd unit needs `ss`. `restore --latest` may lack a deleted stream's queued deliveries. |

## Changes without a gate

No rule was found by which two builds apply one entry differently. Below version 4 no site rule is recorded, so `Quorums.canElect` equals the former count. These changes have no gate, and were not run with mixed builds for this review:

- `StreamShard.dropExcessInheritedFences` changes one replica's state by its node's memory, with no entry. Replicas then differ, even on one build, but only by refusing more.
- A stream whose compaction is off is uploaded and evicted, chunks included. e9580596 uploads no such stream, but reads entries by index from either tier.
- A backup can have placeholders, and a hand-off only floors. Both use existing encodings. The fixed files of versions 1 and 3 in `formats/` were edited for the floors.
- A site port of e9580596 does not know the new `UNKNOWN_PRODUCER_ID` of a leader, so its producer probably retries until its timeout.
