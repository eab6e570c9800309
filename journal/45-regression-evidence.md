# 45: Evidence that the fixes are tested, and what each costs

[Entries 32](32-disk-verification.md) to [37](37-access-enforcement.md) fix eight kinds of data loss and wrong answers in 0.1.0 (678c74c). Several of their
tests had failed only with a fix removed from newer code, which shows less than a failure on the release. This entry runs the tests on the release itself,
attributes the CPU cost, and goes through the limits that remained.

## The tests on 678c74c

The system tests of 21fcfec ran once each against the release's `bin/onelog`, through the property `onelog.launcher`. The first attempt proved little, because the
harness waits for `/health/writable`, which 0.1.0 lacks, and so `ConnectionOrderIT` timed out before its assertion. For the runs below it polled `/health/ready`. The module tests were
copied into a checkout of 678c74c, without the neighbouring cases that need newer classes. Any other adaptation is in the table.

| Case | Test | How it fails on 678c74c |
|---|---|---|
| 1. An old disk votes | `DiskRollbackIT` | The cluster declares the holder dead instead of waiting for it. With a write and a read in place of that check, the log is `[new]`, and the acknowledged `only-on-holder` is gone. |
| 2. One wrong clock | `WrongClockIT` | The node with the wrong clock exits, because its certificate is not yet valid. Without TLS there are 36,977 final errors or wrong timestamps, starting with readings stamped 800 days early. |
| 2. A producer's slow clock | `StreamSettingsIT.shouldDeliverCommandOfProducerWithSlowClock` | The device receives the second acknowledged command without the first. |
| 3. Unread records are deleted | `GroupProtectionIT`, without the new settings, commands and warnings | The group's lag is 1 instead of 3, and the shard without a commit loses both records. After the group's expiry, 0 of 3 remain, and health says "healthy". |
| | `P1_UNREAD_RECORD_IS_KEPT` in `WrongClockIT` | 30 violations: a stopped group's shard starts at offset 1. |
| 4. An older connection acts later | `ConnectionOrderIT.shouldRetainMessageOfNewerConnection` | 3, 3 and 10 of 10 topics retain "old". |
| | `ConnectionOrderIT.shouldDisplaceNobodyWithClosedConnect` | The live connection gets DISCONNECT 0x8E instead of its command. |
| | `ConnectionOrderIT.shouldKeepEveryQos0MessageInOrderAcrossHealthyReconnects` | Message 500 arrives where message 0 is expected. |
| 5. A rewind is dropped | `OffsetRewindIT` | KafkaJS reports a rewind from 10 to 9, and all six offsets stay at 10. |
| 6. A restarted survivor | `KafkaWithoutQuorumIT.shouldReadFromSurvivorThatRestartsAlone` | The consumer reads 0 of 20 records in a minute. |
| 7. Access fails open | `JwtTest.shouldRemoveKeyWhileFileHoldsUnusableKey` | The removed key is accepted in 7 of 8 cases. |
| | `DeviceSecurityIT.shouldReportPendingUntilEveryNodeEnforcesChange` | `device revoke` succeeds while the device's gateway is frozen. |
| | `DeviceSecurityIT.shouldKeepNewAndInheritedDataFilesOwnerOnly` | The data directory, the write-ahead log and other files are open to other users. |
| 8. QoS 0 behind a login | `PipelinedPublishIT` | Both token cases lose their first message. Three of the four other cases also lose one, which we did not trace. |
| 8. A topic is created again | `TopicRecreationIT` | Records of the new topic do not reach the running consumer within a minute. |
| 8. No directory sync | `RatisConsensusLogTest.shouldSyncDirectoryOfNewSegments` | `current/` is not among the synced paths. |
| 8. A late admission | Both `RatisConsensusLogTest.shouldKeepDirectoryOf…` cases | The new voter's directory is deleted. |

All of these system tests pass unchanged on 2850fcf. The zeroed write-ahead log is a case of `DiskRollbackTest`, whose run on 678c74c is in entry 32 and was not repeated.

## What each fix costs

[Entry 44](44-integration-audit.md) measured 4% to 8% more CPU for all fixes together, and could not separate them by timing. We therefore sampled the three nodes of 21fcfec for 45 s with
Flight Recorder's CPU-time sampler, and charged each sample to the innermost class on its stack that 678c74c does not have. The machine was shared, with a load average of about 50 on 32 vCPUs,
and each profile ran once. `scripts/benchmark dense --rate 20000` gave 31,819 samples, which cover 3.3 of the nodes' 4.0 cores. The idle cluster gave 1,251, which cover 0.14 of 0.25 cores.
The sampler does not see the compiler and the collector.

The shares omit new code in old classes and the socket writes of new messages, and they include old code that moved into a new class. Syncs were counted in the same recordings.
Messages are calculated from the intervals, because no metric counts them. Both are totals for three nodes. The last column comes from the earlier entries.

| Fix | Samples, `dense` | Samples, idle | Syncs and messages | Availability |
|---|---|---|---|---|
| 1. Disk verification | 0.7% | 22% | 30 syncs a second instead of 6, beside 2,117 of the write-ahead logs under load; 60 announcements a second | Two nodes start 5 s later after a common power loss. After stops in sequence or a planned stop of all, they wait for the third or for `accept-loss`. |
| 2. Cluster time | 0.2% | 3% | 3 saves a minute, with 2 syncs each; 24 messages a second | Without a majority of clocks, deletion by age and session expiry pause. A token login waits until its node has heard another. |
| 3. Group protection | 0.01% | 0.2% | A controller barrier before a deletion | A stopped group ends in refused writes instead of lost records. Retention needs the controller. |
| 4. Connection order | 0.6% | 0.3% | No sync; 9 to 14 bytes per reading between nodes | A successor's first publish waits up to 300 ms for a gateway that has just frozen. |
| 5. Rewinds | 0.01% | No sample | None | A rewind on an old connection waits 0.5 s. |
| 6. Reads after a restart | 0.04% | No sample | 2 syncs per node and metadata change, of which the profiles had none; a round trip per connection and shard | Reads continue on a restarted survivor, but `kcat -e` exits only with a quorum. |
| 7. Access | 0.4% | Not measured | An exchange with every node per withdrawal | A withdrawal is pending while a node cannot confirm it. An invalid JWKS stops new token logins. |
| 8. Directory syncs and the smaller fixes | 0.05% | 0.7% | No directory sync in either profile; a few per election | A producer retries once per partition after a re-creation. |

Row 7 is from a third profile, with `--secure --device-login certificate` and 22,936 samples; its cost is the periodic check of certificates. The eight rows add up to 2% under load.
The new classes of entries 38 to 42, and those for subscriptions and tombstones, have about 3% more. That leaves out `ClientSocketScheduler` (7.8%), through which the existing socket reads now pass.
A fifth of an idle cluster's samples is the identity file and its announcements, which is about 1% of a core per node.

## The remaining limits

| Limit | Outcome |
|---|---|
| A producer's slow clock shortens retention and expiry | [Removed](34-cluster-time.md#a-producers-clock) |
| A slow monotonic clock in holdover expires records early | Removed in the same way. The timestamp itself stays wrong, which `two-clocks.pml` shows to be unavoidable while writes continue. |
| One of two clocks is ahead after a reboot of all nodes | The same model shows that the wrong timestamp is unavoidable, and that nothing expires early. |
| A publish that is read just after a suspended virtual machine resumes | It counts from the start of the suspension. No local clock ran, so counting from the end would deliver expired commands instead. This is reasoned, not modelled. |
| A restored directory that starts alone accepts its old users | `saved-access.pml` shows that refusing it means refusing reads after a power loss, and that it exposes no later record. Comparing inode numbers would notice `cp`, but no snapshot of a volume, and was not built. |
| A second disk is lost before the first node has caught up; two voters lose their disks | These exceed the fault model of one bad disk. A write that is acknowledged with one node down can be on only two. |
| Damage to a cold segment; a shorter prefix on an isolated node; a refused write that commits later; the waits of P5 to P7 | They cost time, and neither lose acknowledged data nor report a false success. |
| A forgotten producer | It gets an explicit error, and no duplicate is stored. |
| The expiry of sessions and of brief groups | These are configured lifetimes. |

The limits on Kafka offsets, on the start of a subscription and on the order of connections are outside this entry.

## Independent review of the late fixes

A model that had not written the fixes between ac4a76c and 21fcfec read those for expired producers, tombstones, stale commits and redirects. These variations ran once on three real nodes of 2850fcf,
with librdkafka, kcat, mosquitto and raw requests. Producers expired after 2 s, in a table of 20. "After the restart" means after `kill -9` of all nodes.

| Fix | Variation | Result |
|---|---|---|
| Expired producers | An idle librdkafka producer expires, and then writes | Stored once |
| | The same with an earlier event time, and then a later one | `POLICY_VIOLATION`, and then stored |
| | After the restart, retries at sequences 1 and 0, one stamped 30 minutes ahead | Both are refused, and the log has no duplicate. |
| | A new producer writes a timestamp of 1970 | Stored |
| Tombstones | An inherited message is replaced and then deleted, and 2,000 other deletions follow | It stays hidden, also after the restart, and an untouched one stays visible. |
| | Its replacement expires instead | The same |
| | A deleted inherited topic is set again after the collection | Only the new message is delivered. |
| | The stream is deleted and created again | No old message returns. |
| Stale commits | After two re-creations and the restart, commits with the epoch of each predecessor | Both are refused, and nothing is stored. |
| | One request has a stale position and a valid one in another topic | Only the valid one is stored. |
| | A commit with the new topic's first epoch, four epochs later | Stored |
| Append time | Retained commands from clocks 6 hours behind and 30 minutes ahead, with an expiry of 40 s and the restart | Both are delivered after 11 s, and neither after 46 s. |

Reading found one gap. Version 0.1.0 logged no timestamps for its producers, so one that expired after the upgrade left no bound, and its retry would have been appended again.
The leader now logs the time of the expiry as that bound. A retry whose timestamp is still in the future at that time is not recognized.

The simulator had missed the producer's clock because only nodes had wrong ones where it checks retention. The producers of odd partitions are now 6 hours behind. With `AppendTimes` disabled,
`TimeChecker` reports an early deletion in 2 of 60 seeds. Unchanged, seeds 7451000 to 7451299 pass. The fault tests' producer still has a correct clock.

## Expiry counts from the producer's timestamp again

Counting message expiry from the append was a wrong choice. Version 0.1.0 documents expiry from the timestamp, and a command that a producer retried
through an outage reached its device after the deadline. Such a batch now logs only the range that retention reads.
