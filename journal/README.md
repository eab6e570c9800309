# Journal

Each entry records how things stood when it was written, so a later one may replace it. The [manual](../README.md#documentation) describes the present.

- [Decisions](#decisions): a problem, the options with their numbers, what failed, and the choice.
- [Measurements and reviews](#measurements-and-reviews): runs, audits and lists of leads.
- [Bugs](#bugs): one bug each, with its cause and fix. [Known issues](../docs/reference/known-issues.md) says which are still open, whatever a title says.

After adding an entry, run `scripts/index-journal`. To change an entry's section, move its line.

## Decisions

- 1 [MQTT delivery guarantees on an in-sync-replica log](01-delivery-guarantees.md)
- 2 [Storage: one ring for the write-ahead log, the tail cache and write-behind](02-storage-layout.md)
- 3 [The controller](03-controller.md)
- 4 [Replication](04-replication.md)
- 5 [The publish path: one channel protocol, stored outcomes, no topic cache](05-publish-path.md)
- 6 [Sessions: hiding failover, and routing without per-subscription offsets](06-sessions-and-routing.md)
- 7 [The MQTT gateway: codec, backpressure and timeouts](07-mqtt-gateway.md)
- 8 [Answering Fetch cheaply](08-kafka-fetch-pacing.md)
- 8 [Kafka clients through failover and the loss of the quorum](08-kafka-groups-and-quorum-loss.md)
- 9 [The load generator and its audit](09-load-generator.md)
- 10 [The whole-cluster simulator](10-simulator.md)
- 11 [Model checking replication and QoS 2](11-models.md)
- 14 [Failover](14-failover.md)
- 15 [Retained messages, shared subscriptions, wills and gateway memory](15-mqtt-completeness.md)
- 16 [Compaction, and the rest of the Kafka surface](16-compaction-and-kafka-compatibility.md)
- 17 [CPU per reading in the steady state](17-steady-state-cpu.md)
- 20 [A shared write-ahead log against direct syncs, and a commit quorum of 2 against all](20-write-ahead-log-and-commit-quorum.md)
- 22 [TLS](22-tls.md)
- 23 [Access rules and user authentication](23-access-rules.md)
- 24 [Device credentials and MQTT authorization](24-device-credentials.md)
- 25 [Changing nodes, replicas and voters](25-membership.md)
- 26 [The HTTP API, the admin commands and the console](26-admin-api-and-console.md)
- 27 [The peak rate, and the compiler during a failover](27-peak-rate.md)
- 29 [Topic settings, one-pass compaction, and two exceptions to the promises](29-compatibility.md)
- 32 [Disk verification](32-disk-verification.md)
- 33 [Reads after a restart without a quorum, and the voters' files](33-reads-after-restart.md)
- 34 [Cluster time](34-cluster-time.md)
- 35 [Group protection, rewinds and topics that are created again](35-group-protection-and-rewinds.md)
- 36 [The order of a client id's connections](36-connection-order.md)
- 37 [Withdrawing access](37-access-enforcement.md)
- 38 [A budget for the controller's state](38-controller-state-budget.md)
- 39 [A memory budget for each node](39-memory-budget.md)
- 40 [Broadcasts, subscribing during an outage, and what sessions hold](40-broadcast.md)
- 41 [Limits on one client](41-client-limits.md)
- 42 [A budget for loop tasks, and faults that must stay local](42-loop-budget.md)
- 46 [Overlapping connections that do not wait for CONNACK](46-overlapping-connects.md)
- 47 [Floods yield to other clients](47-flood-pacing.md)
- 48 [One name, one path, one side](48-code-structure.md)
- 51 [Loops without threads of their own, and shared connections](51-virtual-loops.md)
- 52 [One store for several loops](52-one-store-for-several-loops.md)
- 53 [The Kafka front end on several loops](53-kafka-loops.md)
- 54 [Shard loops](54-shard-loops.md)
- 55 [Commit rounds](55-commit-rounds.md)
- 56 [The Java path of a reading](56-reading-path.md)
- 57 [Routing by key, and the cost of a delivery](57-routing-by-key.md)
- 58 [The kernel's socket path](58-socket-path.md)
- 59 [Generated codecs, the compilers and the collector](59-jvm-and-codecs.md)
- 2000 [The commit accepts a CONNECT](2000-commit-accepts-connect.md)
- 2001 [A logged clock for session expiry](2001-session-clock.md)
- 2002 [One state machine for a session's connection](2002-connection-state-machine.md)
- 2020 [QoS 2 by evidence](2020-qos2-by-evidence.md)
- 2021 [One state machine for the gateway's connection](2021-gateway-connection-phases.md)
- 2022 [A message is delivered as it was published, or refused](2022-topics-are-delivered-unaltered.md)
- 2040 [Message expiry starts at the append](2040-expiry-from-append.md)
- 2041 [Ages in elapsed time](2041-elapsed-time.md)
- 2060 [A coordinator saves before it answers](2060-save-before-answering.md)
- 2061 [Sealed deletion, and offsets that continue](2061-sealed-deletion.md)
- 2080 [A stream shard's state consists of parts](2080-stream-state-in-parts.md)
- 2081 [One rule for Kafka producers](2081-one-rule-for-producers.md)
- 2082 [The token of a tail search holds its whole state](2082-tail-token-holds-the-search.md)
- 2083 [A retained scan reads the table as of its subscription's start](2083-scan-as-of-its-start.md)
- 2084 [A retained will reserves its space before CONNACK](2084-wills-reserve-retained-space.md)
- 2100 [A voter needs no free space](2100-voter-without-free-space.md)
- 2101 [An operator declares a new cluster, a move and a restore](2101-declared-identity.md)
- 2102 [The controller commits a log start that the shard cannot](2102-deletion-without-commit.md)
- 2120 [Build once, then run every test job concurrently](2120-concurrent-test-jobs.md)
- 2121 [Entries in segment files carry a keyed tag](2121-authenticated-entries.md)
- 2122 [A compacted chunk describes itself](2122-self-describing-chunks.md)
- 2123 [Entries that no replica can read](2123-entries-that-no-replica-can-read.md)
- 2140 [A cluster version](2140-cluster-version.md)
- 2141 [A schema of every format](2141-format-schema.md)
- 2142 [An invisible planned restart](2142-planned-restart.md)
- 2160 [Certificates through Bouncy Castle, and no io_uring](2160-bouncy-castle-and-no-io-uring.md)
- 2200 [The controller commits a deletion of unread records with its count](2200-deletion-and-count-in-one-commit.md)
- 2201 [The controller keeps a copy of the timeline](2201-timeline-in-the-controller.md)
- 2202 [The scrubber rewrites segment files without tags](2202-rewriting-untagged-segments.md)
- 2203 [A failed compaction pass is continued](2203-continuing-a-failed-pass.md)
- 2204 [The drop of an oversized QoS 2 message is committed before later deliveries](2204-oversized-drop-before-later-deliveries.md)
- 2221 [Focused scenarios](2221-focused-scenarios.md)
- 2240 [Kafka clients stay in their own site](2240-site-ports.md)
- 2260 [A slow node gives up its leaderships](2260-slow-nodes.md)
- 2261 [The controller replaces dead nodes](2261-self-repair.md)
- 2262 [Shards are balanced by traffic and bytes](2262-balance-by-load.md)
- 2280 [Sites and network faults on one machine](2280-site-faults-on-one-machine.md)
- 2281 [An acknowledgment means two sites](2281-two-site-commits.md)
- 2282 [Distance is not congestion, and a cut link](2282-distance-and-cut-links.md)
- 2283 [The order of work in a failover](2283-order-in-a-failover.md)
- 2300 [Where the list of uploaded ranges lives, and what the log start means](2300-remote-index.md)
- 2301 [Deleting objects safely](2301-object-collection.md)
- 2320 [The format of an object](2320-object-format.md)
- 2321 [Readers and a slow store](2321-readers-and-a-slow-store.md)
- 2322 [An index by key](2322-index-by-key.md)
- 2340 [Outcomes and presence through an outbox](2340-event-streams.md)
- 2360 [One order across the topics of a device](2360-order-across-topics.md)
- 2361 [Liveness is judged by progress](2361-liveness-by-progress.md)
- 2362 [MQTT 3.1 and AES-CBC](2362-mqtt-31-and-cipher-suites.md)
- 2363 [P-521 peers and Chromium's WebSocket](2363-p521-and-chromium.md)
- 2370 [Listing ten million sessions](2370-device-listing.md)
- 2371 [The console marks what it does not know](2371-console-marks-what-it-does-not-know.md)
- 2380 [Restoring a cluster from the store](2380-restore-from-the-store.md)
- 2381 [The store as a witness after a power loss](2381-store-as-witness.md)
- 2382 [Restoring a deleted stream](2382-restoring-a-deleted-stream.md)
- 2420 [The transaction coordinator](2420-transaction-coordinator.md)
- 2440 [Transactions in a stream shard](2440-transactions-in-a-shard.md)
- 2460 [A stream grows by a hand-off that only the controller logs](2460-growth-by-handoff.md)
- 2461 [A topic's move from the catch-all stream needs no timer](2461-takeover-without-timers.md)
- 2501 [The cost of a command is mostly its entries](2501-bulk-flushes-for-commands.md)
- 2520 [Cheaper TLS handshakes](2520-tls-handshakes.md)
- 2521 [Sparse gateways](2521-sparse-gateways.md)
- 2522 [Floods, reconnect loops and stalled handshakes are charged to their clients](2522-floods-and-reconnect-loops.md)
- 2523 [Resumes share commit rounds](2523-resumes-share-rounds.md)
- 2540 [Deletions without space, and counts without the controller](2540-deletions-without-space-or-controller.md)
- 2541 [Gateway loops by shard, and what is left of a reading](2541-gateway-loops-by-shard.md)
- 2542 [The cost of light load on many shards](2542-cost-of-idle-shards.md)
- 2561 [Idle connections in a failover](2561-idle-connections-in-a-failover.md)
- 2700 [A restore is one cut](2700-restore-one-cut.md)
- 2701 [Transactional ids after a loss](2701-epochs-after-a-loss.md)
- 2702 [Outcomes about records of open transactions](2702-outcomes-of-open-transactions.md)
- 2703 [Sessions that refer to a lost shard](2703-sessions-in-lost-shards.md)
- 2704 [History, catch-up and scans, measured](2704-history-and-catch-up-measured.md)
- 2720 [Session expiry counts from the commit of the disconnect](2720-expiry-from-the-commit.md)
- 2721 [A connection publishes only to streams that its session shard knows](2721-streams-known-to-the-session-shard.md)
- 2722 [A parent refuses a producer's moved keys while subscribers could get them](2722-stale-producers-after-a-split.md)
- 2723 [A group waits for a parent's records, not for its offsets](2723-groups-wait-for-records.md)
- 2724 [A split copies the content of referenced wills](2724-referenced-wills-in-a-split.md)
- 2726 [The last three designs get checkers](2726-missing-checkers.md)
- 2727 [A founder votes before it has any entry](2727-founder-without-entries.md)
- 2728 [A slow leader stays while every quorum contains it](2728-slow-leader-that-joins-the-quorum.md)
- 2729 [The replacement of a lost span reaches the followers](2729-replacement-reaches-followers.md)
- 2740 [The privileges of a node's key](2740-node-key-privileges.md)
- 2741 [P-521 through the JDK's provider](2741-p521-through-the-jdk.md)
- 2742 [Shared budgets by principal](2742-shared-budgets-by-principal.md)
- 2760 [Kafka's admin APIs on Onelog's own model](2760-kafka-admin-apis.md)
- 2761 [Three planted faults that the simulator missed](2761-planted-faults-of-transactions.md)
- 2762 [A later leader could not rebuild a replica after an accepted loss](2762-snapshot-before-copied-placeholder.md)
- 2763 [The cost of transactions on a quiet machine](2763-cost-of-transactions.md)
- 2764 [librdkafka's suite beside Kafka, with its transaction tests](2764-librdkafka-suite-with-transactions.md)
- 2802 [The work per command, and what stands in the way of half](2802-work-per-command.md)
- 2803 [A command's hops between sites](2803-hops-of-a-command.md)
- 2804 [Session channels are paced while they are congested](2804-pacing-congested-channels.md)
- 2820 [A relay for the writes of sparse gateways](2820-write-relay.md)
- 2821 [What a reading still costs, and why](2821-what-a-reading-still-costs.md)
- 2842 [The timeline of a failover](2842-timeline-of-a-failover.md)
- 2843 [Faults beside the release](2843-faults-beside-the-release.md)
- 2860 [Where the time goes at full size](2860-where-the-time-goes.md)
- 2861 [A lagging consumer reads from the leader when its site lacks a replica](2861-lagging-consumers-read-from-leaders.md)
- 2862 [The whole of `grid` on separate machines](2862-whole-grid.md)
- 2864 [Thirty minutes with every feature on](2864-thirty-minutes.md)
- 2865 [Three simulator seeds that failed on the merged code](2865-seeds-of-the-merged-code.md)
- 2870 [Cluster version 4 beside the release](2870-final-measurements.md)
- 2871 [Review of the last changes, and seed 1114](2871-review-of-the-last-changes.md)
- 2880 [An independent check of the remaining designs](2880-independent-check-of-the-remaining-designs.md)
- 2885 [An independent check of features in combination](2885-independent-check-of-combined-features.md)
- 2918 [A restore took the cut of an abandoned history](2918-cut-of-an-abandoned-history.md)
- 2961 [Three cases that growth leaves open](2961-orders-that-growth-leaves-open.md)
- 3004 [Four shapes of Fetch responses crashed or stalled clients](3004-fetch-shapes-crash-clients.md)
- 3202 [Causes of intermittent failures in the system tests' harness](3202-intermittent-system-tests.md)
- 3217 [Open leads after the fixes of restores, splits, transactions, sites, outcomes and memory](3217-open-leads.md)
- 3230 [What eight testers found, and what is open](3230-testers.md)
- 3322 [Six misleading views of the console](3322-misleading-console-views.md)
- 3340 [Review of the changed tests, promises and formats](3340-review-of-changed-tests.md)
- 3373 [A stale producer after an increase that is no split stays open](3373-stale-producer-after-plain-increase.md)
- 3400 [Resumes after an outage](3400-resumes-after-an-outage.md)
- 3420 [A command's two commits overlap](3420-overlapping-commits.md)
- 3440 [A reading waits for one timer](3440-aligned-publish-path.md)
- 3460 [A node that cannot send its share can pass partitions to its neighbors](3460-slow-nodes-offload-fetches.md)
- 3463 [Catch-up has the floor of historical reads](3463-catch-up-floor.md)
- 3464 [An offload outlasts a demotion](3464-offload-outlasts-demotion.md)
- 3480 [Session frames and heartbeats share the packets of the write relay](3480-forwarded-session-frames.md)
- 3532 [A timeout gave a slow group the children out of order](3532-timeout-reorders-slow-group.md)
- 3534 [Two outcomes of moved retained commands still named no record](3534-replaced-inherited-command-outcome.md)
- 3536 [A second look at four open bugs](3536-four-orders-that-stay-open.md)
- 3600 [Where the time goes at full size](3600-where-the-time-goes.md)
- 3602 [The whole of `grid`, with forwarded session frames](3602-whole-grid.md)
- 3603 [What six testers found in and beside the speed work](3603-testers.md)
- 3703 [A full queue of password checks refused the newcomer](3703-largest-holder-of-password-checks.md)
- 3704 [A local proxy or a browser could take a stop lease](3704-stop-lease-through-proxy.md)
- 3705 [`describe` on a stream, group or transactional id did not apply over HTTP](3705-describe-over-http.md)
- 3708 [Security rows that needed no change](3708-security-rows-checked.md)
- 3730 [A stream could be restored while its objects were being deleted](3730-stream-restore-races-collector.md)
- 3738 [An accepted loss reuses offsets that only a consumer knows](3738-accepted-loss-reuses-offsets.md)
- 3739 [Suspected losses of restores that need no new fix](3739-restore-rows-without-a-fix.md)
- 3740 [A third look at the open orders of splits](3740-third-look-at-split-orders.md)
- 3780 [Rows about producers, transactions and groups that needed no change, or stay open](3780-producer-and-group-rows.md)
- 3782 [Two defects of librdkafka](3782-two-defects-of-librdkafka.md)
- 3800 [A gap counts the commands that were in flight at their stream's deletion](3800-deleted-stream-lacks-outcomes.md)
- 3808 [Suspected session bugs that need no change, or stay open](3808-reviewed-session-rows.md)
- 3841 [A restored child whose log starts after the gap reordered or reset its group](3841-child-that-starts-after-a-gap.md)
- 3844 [Random seeds mix splits, deletions, restores, settings, transactions, moves and sites](3844-seeds-mix-features.md)
- 3845 [Single failures, and the exemptions of checkers](3845-checks-that-could-not-fail.md)
- 3872 [The fixes of cluster version 6 at full size](3872-fixes-at-full-size.md)
- 3873 [What eight testers found in the speed work and in the fixes of cluster version 6](3873-testers.md)
- 3882 [A shard could get two replicas that both hold stop leases](3882-placement-ignores-stop-leases.md)
- 3885 [A manual placement could put two replicas into one site](3885-manual-placement-in-two-sites.md)
- 3886 [`cluster init` reported success on a node that is no voter](3886-init-on-non-voter.md)
- 3890 [Four findings had no alert](3890-findings-without-alerts.md)
- 3891 [`onelog log` named a shard by its stored id](3891-log-named-by-stored-id.md)
- 3892 [Counts across a restore's gap were unknown without a local replica](3892-counts-across-a-gap.md)
- 3893 [Exceptions in apply paths](3893-exceptions-in-apply-paths.md)
- 3894 [Rows of replication and disks that need no change, or allow none](3894-rows-of-replication.md)
- 3911 [Four users of memory that no budget counted](3911-unbudgeted-memory.md)
- 3914 [A session with a wildcard scanned its whole backlog](3914-wildcard-searches-by-level.md)
- 3915 [Retained messages are removed in slices](3915-retained-removal-undivided.md)
- 3916 [Limits of isolation that stay open](3916-isolation-limits-that-stay-open.md)
- 3947 [Leads and client defects that needed no change, or stay](3947-client-rows.md)
- 3960 [The Compose file gave every node the CA's key](3960-compose-shares-ca-key.md)
- 3961 [One address could fill the queue of tokens](3961-token-queue-first-come.md)
- 3962 [One user could fill the memory for producers, transactional ids or joining members](3962-largest-holder-of-kafka-budgets.md)
- 3963 [A gateway's well-formed messages could stop storage nodes](3963-gateway-values-out-of-range.md)
- 3964 [Open: a decoy hash hides user names over MQTT, and refuses users](3964-decoy-hash-refuses-users.md)
- 3965 [Open: removing a deleted stream from its groups in several entries](3965-divided-stream-deletion.md)
- 3966 [Open: pausing TLS output at the JDK's key limit](3966-pause-at-key-limit.md)
- 4010 [The state of the bugs that were known or suspected at e9580596](4010-state-of-known-bugs.md)
- 4011 [Review of the checkers, tests and promises of cluster version 6](4011-review-of-checkers-and-tests.md)

## Measurements and reviews

- 0 [The baseline](00-baseline.md)
- 12 [A black-box audit of the promises](12-fault-audit.md)
- 13 [The peers and the roofline](13-peers-and-roofline.md)
- 18 [Two million devices](18-fleet-scale.md)
- 19 [Other paths: payload sizes, shard counts, fan-out and idle](19-other-paths.md)
- 28 [The fleet within its gates](28-fleet-scale-layout.md)
- 30 [The fault audit with security and operations](30-secured-fault-audit.md)
- 31 [Design review](31-design-review.md)
- 44 [Checking the fixes together](44-integration-audit.md)
- 45 [Evidence that the fixes are tested, and what each costs](45-regression-evidence.md)
- 49 [Measuring the data path](49-measuring-the-data-path.md)
- 86 [What the fixes cost the main job](86-cost-of-the-fixes.md)
- 87 [Unconfirmed leads](87-unconfirmed-leads.md)
- 600 [The test suite injected 7 of 25 fault kinds](600-every-fault-kind-in-the-suite.md)
- 601 [Three checks had been weakened](601-weakened-checks-restored.md)
- 698 [Two checks were lost with the exact subscription start](698-subscription-start-checks.md)
- 735 [Tests for the known issues that had none](735-tests-of-known-issues.md)
- 736 [Tests of two lifetimes and of skipped messages](736-lifetimes-and-skipped-messages.md)
- 769 [A fault at the instant of each response](769-state-after-each-response.md)
- 770 [Two model bounds had been lowered](770-model-bounds.md)
- 849 [Verdicts on the leads in delivery and ingest](849-delivery-and-ingest-leads.md)
- 886 [Leads of the storage tester](886-storage-leads.md)
- 1023 [Three occasional failures of librdkafka's suite](1023-librdkafka-occasional-failures.md)
- 1082 [Leads on the cluster](1082-leads-on-the-cluster.md)
- 1083 [Two shares on the smallest heap](1083-shares-on-a-real-heap.md)
- 1321 [Results of unconfirmed leads](1321-results-of-leads.md)
- 1450 [Unsettled leads of 0.2.0](1450-unsettled-leads-of-0.2.0.md)
- 1640 [The promises compared with release dc5d4cc](1640-promises-compared-with-dc5d4cc.md)
- 1660 [Three tests had lost scenarios](1660-audit-of-changed-tests.md)
- 2103 [Leads about the operator's commands](2103-operator-leads.md)
- 2220 [An independent check of the fixes for the known losses](2220-independent-check-of-the-fixes.md)
- 2403 [Leads that remain open](2403-open-leads.md)
- 2410 [A rolling upgrade and its rollback between two real builds](2410-rolling-upgrade-measured.md)
- 2411 [The cost of the redesigns](2411-cost-of-the-redesigns.md)
- 2560 [The grid workload](2560-grid-workload.md)
- 2601 [The loss of a site, with 2,000,000 devices on separate machines](2601-site-loss-on-separate-machines.md)
- 2602 [Leads that remain open after transactions, growth and restores](2602-open-leads.md)
- 2780 [Measurements on one machine, beside the peers](2780-measurements-on-one-machine.md)
- 2781 [Measurements of failover and restart](2781-measurements-of-failover.md)
- 2782 [Measurements at scale](2782-measurements-at-scale.md)
- 2783 [Measurements of transactions, events and the object store](2783-measurements-of-features.md)
- 2784 [Measurements of other paths](2784-measurements-of-other-paths.md)
- 2785 [Measurements of other devices beside a disruptive client](2785-measurements-of-disruptive-clients.md)
- 2786 [Results of librdkafka's broker tests, on development builds of 0.1.0](2786-results-of-librdkafka-tests.md)
- 2787 [Results of large test runs](2787-results-of-large-test-runs.md)
- 2788 [Bounds and state counts of the models](2788-state-counts-of-the-models.md)

## Bugs

- 21 [A CONNECT that the network delayed](21-delayed-connect.md)
- 43 [A closed client's CONNECT in a slow gateway](43-delayed-closed-connect.md)
- 60 [Commands inherited the MQTT flags of their readings](60-commands-inherit-reading-flags.md)
- 61 [A command with its reading's headers missed a no-local subscriber](61-copied-publisher-header-hides-command.md)
- 62 [A retained reading stopped a Kafka Streams application](62-retained-reading-stops-streams.md)
- 63 [A Mosquitto bridge lost most QoS 2 commands of a burst](63-bridge-drops-command-burst.md)
- 64 [A command without a timestamp expired at once](64-no-timestamp-expires.md)
- 65 [A message expiry below one second dropped every message](65-subsecond-expiry-drops-all.md)
- 66 [`log export` omitted compacted records](66-export-omits-compacted-records.md)
- 67 [Commands exited with 0 after their output had failed](67-export-truncated-exit-0.md)
- 68 [The command sent a DELETE twice](68-cli-resends-delete.md)
- 69 [A large `segment.bytes` stopped the cluster](69-segment-bytes-overflow.md)
- 70 [Stalled clients kept the buffers of earlier packets](70-receive-buffers-exhaust-heap.md)
- 71 [`can-stop` approved a stop that took the controller down](71-can-stop-ignores-failed-voter.md)
- 72 [`node wait` called a cluster without a quorum settled](72-node-wait-settled-without-controller.md)
- 73 [`log verify` missed the zeroed end of a write-ahead log](73-verify-misses-zeroed-wal-tail.md)
- 74 [`log verify` missed a damaged copy of the manifest](74-verify-misses-manifest-damage.md)
- 75 [Health reported a full disk until the node restarted](75-disks-full-never-clears.md)
- 76 [A missing locale garbled the arguments of commands](76-arguments-garbled-missing-locale.md)
- 77 [KafkaJS reported success for records that it never sent](77-kafkajs-restart-drops-sends.md)
- 78 [A record with a reused sequence was acknowledged and dropped](78-kafkajs-reused-sequence-dropped.md)
- 79 [An HTTP read on a deposed leader reported a false end](79-http-read-false-end.md)
- 80 [Without a quorum, HTTP reads skipped the shards that the survivor followed](80-http-read-needs-leader.md)
- 81 [A failed name lookup at start-up kept systemd from restarting a node](81-dns-failure-prevents-restart.md)
- 82 [Health did not name a rack that held most voters](82-voters-share-rack.md)
- 83 [The console showed stale figures as current](83-console-shows-stale-figures.md)
- 84 [Wrong clocks expired messages and sessions early](84-open-clock-bugs.md)
- 85 [A diverged node kept running after its removal](85-removed-diverged-node-keeps-running.md)
- 88 [A will was published before its own connection's messages](88-will-of-displaced-connect.md)
- 100 [Backlog scans starved commands](100-backlog-scans-starve-commands.md)
- 101 [UNSUBSCRIBE during a broadcast stopped a device's commands](101-unsubscribe-stalls-commands.md)
- 102 [A changed message expiry missed cached messages](102-expiry-change-ignored.md)
- 103 [Replacing a subscription dropped its pending messages](103-resubscribe-drops-queue.md)
- 104 [A snapshot repeated each filter for each shard](104-snapshot-exhausts-heap.md)
- 105 [One SUBSCRIBE stalled every node](105-subscribe-stalls-cluster.md)
- 106 [The snapshot of one large session shard exhausted the heap](106-one-shard-exhausts-heap.md)
- 107 [A share group outlived its last subscription](107-share-group-outlives-subscription.md)
- 120 [A failed lookup counted as a missing file](120-access-error-deletes-store.md)
- 121 [Voters gave up intact Raft logs that they could not open](121-wrong-owner-discards-voters.md)
- 122 [A voter restarted with an erased log and kept its vote](122-voter-restarts-with-erased-log.md)
- 123 [Backups that were taken node by node could not be restored](123-restore-of-rolling-backup.md)
- 124 [`accept-loss` elected an empty replica with `commit_quorum = 3`](124-accept-loss-elects-empty-replica.md)
- 125 [A `log/` from before a disk replacement passed as current](125-older-log-after-replacement.md)
- 126 [A node kept acknowledging without writing its identity](126-identity-write-failure-hides-rollback.md)
- 127 [Unreadable segments took the vote from every replica](127-unreadable-segments-empty-isr.md)
- 128 [A rolled-back controller issued producer ids again](128-accept-loss-reuses-producer-ids.md)
- 129 [A new stream served the records of a lost one](129-accept-loss-reuses-stream-ids.md)
- 130 [A rolled-back session shard issued session ids again](130-accept-loss-reuses-session-ids.md)
- 131 [One bad sector kept a node from starting](131-unreadable-block-stops-start.md)
- 132 [A secured cluster could not run `accept-loss` during the upgrade from 0.1.0](132-upgrade-accept-loss-no-users.md)
- 133 [A copy from after a common crash kept its vote](133-copy-after-common-crash.md)
- 134 [Losing two of three Raft logs stopped the cluster for good](134-lost-majority-of-voters.md)
- 135 [One start without the volumes refuted two intact disks](135-start-without-mount-discards-votes.md)
- 136 [A damaged `raft-meta.conf` let two of five voters form a quorum](136-damaged-voter-list-splits-controller.md)
- 137 [Returning nodes deleted the last copy of lost commits](137-returning-node-deletes-lost-commits.md)
- 138 [The erased founder of a cluster that began with one voter formed a second cluster](138-erased-founder-forms-second-cluster.md)
- 139 [`accept-loss` reported success while shards still waited](139-accept-loss-single-ids-no-effect.md)
- 140 [A converted batch was overwritten before its append](140-converted-batch-overwritten.md)
- 141 [A transient sequence gap made librdkafka store records twice](141-idempotent-duplicates.md)
- 142 [A transient sequence gap stopped librdkafka producers](142-idempotent-producer-fatal-after-restart.md)
- 143 [A new QoS 2 message with a held packet id was dropped](143-qos2-packet-id-reuse.md)
- 144 [A QoS 2 resend without DUP was not looked for in the former stream](144-resend-without-dup.md)
- 145 [A refused QoS 2 resend closed the connection after a stream deletion](145-deleted-stream-reconnect-loop.md)
- 146 [A late result for a deleted stream stopped the gateway](146-stream-delete-exits-gateway.md)
- 147 [Compaction removed records that a group held](147-compact-delete-ignores-hold.md)
- 148 [A reader of compacted records skipped held records](148-compaction-skips-held-records.md)
- 149 [Passes deleted records by a retention that had been raised](149-queued-pass-uses-old-retention.md)
- 150 [Repairs inflated a log's size](150-repair-inflates-retention-size.md)
- 151 [A short scan got a deleted value and not its tombstone](151-scan-misses-tombstone.md)
- 152 [Failing passes copied a shard every 5 s](152-failed-passes-fill-disk.md)
- 153 [Switching compaction on removed records without a key](153-compaction-drops-records-without-key.md)
- 154 [A Produce request in the queue of expensive batches ignored its timeout](154-produce-ignores-timeout.md)
- 155 [A late retry succeeded without an offset](155-retry-without-offset.md)
- 156 [Open bugs of Produce and compaction](156-open-produce-and-compaction-bugs.md)
- 157 [An MQTT 5 Mosquitto bridge with a backlog never caught up](157-bridge-exceeds-receive-maximum.md)
- 160 [A cut-off gateway stored a new stream's messages in `mqtt`](160-misrouted-publishes.md)
- 161 [Acknowledged commands were dropped by stale or briefly removed rules](161-withheld-deliveries.md)
- 162 [Subscribers skipped messages that followed the deletion of `commands`](162-deleted-built-in-stream.md)
- 163 [Queued and retained messages were denied after a stream took their topics](163-inherited-topic-rules.md)
- 164 [A revocation succeeded although a running gateway had not applied it](164-refused-connection-is-no-confirmation.md)
- 165 [A node without the controller refused valid logins and publishes for good](165-final-refusals-by-stale-rules.md)
- 166 [A new stream's messages overtook older ones of their topic](166-order-across-stream-creation.md)
- 167 [Deleted retained messages returned after their stream was deleted](167-retained-of-unseen-stream.md)
- 168 [Superseded retained messages kept the quota of `mqtt`](168-inherited-retained-quota.md)
- 169 [A subscription missed retained messages that were replaced after its SUBACK](169-retained-replaced-during-scan.md)
- 170 [Creating a stream silently stopped a shared subscription](170-silently-refused-share-member.md)
- 171 [A gateway that ran during a restore ignored the controller for ever](171-gateway-after-restore.md)
- 180 [A cooperative member kept its position in a deleted topic](180-cooperative-recreated-topic.md)
- 181 [A running member started at the end of a topic that was created again](181-recreated-topic-reset-to-latest.md)
- 182 [A release outlasted the restart of a group with a pattern](182-release-survives-pattern.md)
- 183 [A deposed controller leader took its uncommitted entries for committed ones](183-false-divergence-after-raft-snapshot.md)
- 184 [A hung disk on the controller's leader stopped the controller](184-controller-leader-hung-disk.md)
- 185 [KafkaJS sometimes failed to rewind after a kill](185-kafkajs-rewind-after-kill.md)
- 186 [The loss of a coordinator fenced a static member without a rival](186-static-member-fenced.md)
- 187 [The next coordinator waited for a member that had left](187-group-leave-forgotten.md)
- 188 [A new coordinator knew only one of a member's assignors](188-coordinator-move-forgets-assignors.md)
- 189 [An abandoned JoinGroup kept an empty group in the classic protocol](189-pending-member-id-blocks-protocol.md)
- 190 [A member never learned its saved assignment](190-assignment-never-sent.md)
- 191 [New librdkafka consumers stayed with an isolated coordinator](191-new-consumers-stall-after-one-link-fails.md)
- 192 [Metadata for more than 256 topic ids closed the connection](192-metadata-by-topic-ids.md)
- 193 [A pattern consumer never got a stream whose rule was added later](193-pattern-ignores-rules.md)
- 194 [A consumer held streams that its user could not read](194-unauthorized-retention-hold.md)
- 195 [A replay starved the cached partitions of the same Fetch](195-replay-starves-recent-topic.md)
- 196 [The start of a large group got its coordinator declared dead](196-large-group-causes-elections.md)
- 197 [An abandoned DeleteTopics deleted a newer topic](197-late-delete-topics.md)
- 198 [A timed-out command was applied when its node returned](198-timed-out-command-applied-later.md)
- 199 [Removing the controller's leader deadlocked its voter](199-removed-leader-deadlocks.md)
- 210 [A gateway dropped packets that it had already read](210-close-drops-buffered-packets.md)
- 211 [A takeover skipped a SUBSCRIBE and stored the request behind it](211-takeover-skips-subscribe.md)
- 212 [A fast reconnect stored a QoS 0 message before an earlier QoS 2 message](212-takeover-reorders-qos0.md)
- 213 [A planned restart stored QoS 0 messages before earlier QoS 1 and 2 messages](213-release-reorders-qos0.md)
- 214 [A will was published after a normal DISCONNECT](214-will-after-disconnect.md)
- 215 [A planned restart published the wills of devices that reconnected at once](215-release-publishes-wills.md)
- 216 [An outage published the wills of devices that had sent DISCONNECT](216-outage-publishes-will-after-disconnect.md)
- 217 [A failover cancelled due wills and revived expired sessions](217-failover-cancels-due-will.md)
- 218 [A refused CONNECT had its will published](218-will-of-refused-connect.md)
- 219 [After a failover, UNSUBACK said that a subscription did not exist](219-unsuback-after-failover.md)
- 220 [Changing a user's password discarded the wills of its connections](220-password-change-discards-will.md)
- 221 [A waiting will was published after its device was revoked or deleted](221-revoke-keeps-due-will.md)
- 222 [A clock that was behind expired sessions with a delayed will early](222-delayed-will-expires-session-early.md)
- 223 [No-local was not applied to retained messages and wills](223-no-local-retained-and-wills.md)
- 224 [Limits of connection order that remain](224-open-connection-order-limits.md)
- 235 [A shard leader with a stalled disk kept leading](235-leader-with-stalled-disk.md)
- 236 [Repairs that could not be read back were repeated without end](236-unreadable-repairs.md)
- 237 [A controller leader with cut links kept leading](237-controller-partial-partition.md)
- 238 [A joining voter was never admitted after one late reply](238-voter-with-lost-reply.md)
- 239 [The controller elected no leader with slow syncs](239-election-with-slow-syncs.md)
- 240 [A voter never caught up over a slow link](240-voter-on-slow-link.md)
- 241 [A checkpoint consumed the released disk reserve](241-checkpoint-consumed-reserve.md)
- 242 [Moves off full disks never ended](242-moves-off-full-disks.md)
- 243 [A voter refused a candidate whose addition it had missed](243-vote-for-added-voter.md)
- 244 [A damaged snapshot on the controller's leader kept a voter out](244-damaged-controller-snapshot.md)
- 245 [Damage to shard snapshots stayed hidden until a restart](245-scrub-snapshots.md)
- 255 [Budgets charged received bytes, not their buffers](255-receive-buffer-capacity.md)
- 256 [Closed Kafka connections kept responses outside the budget](256-closed-kafka-output.md)
- 257 [Closed MQTT connections kept output outside the budget](257-closed-mqtt-output.md)
- 258 [A gateway buffered one large publish per shard](258-large-publishes.md)
- 259 [Concurrent uploads never finished](259-slow-uploads.md)
- 260 [A small write-ahead log could not hold a valid batch](260-small-wal.md)
- 261 [Resizing the write-ahead log needed both sizes in memory, and a failed start did not exit](261-wal-resize.md)
- 262 [CONNACK advertised a packet size that could not be stored](262-advertised-packet-size.md)
- 263 [TLS records exceeded the size that a device had asked for](263-tls-record-size.md)
- 264 [Distinct names in the same hash slots could stall a Kafka loop](264-colliding-kafka-names.md)
- 275 [A renewal with P-521 keys stopped the cluster](275-p521-renewal.md)
- 276 [An old session ticket locked out a device with a renewed certificate](276-old-ticket-locks-out-renewed-device.md)
- 277 [A renewal with an expired intermediate replaced the working pair](277-expired-intermediate-installed.md)
- 278 [Removing one CA closed resumed sessions of another](278-unrelated-ca-removal.md)
- 279 [Open: a Java consumer's TLS 1.3 key update aborts its connection](279-key-update-aborts-consumer.md)
- 280 [Chromium could not use MQTT over WebSocket with optional client certificates](280-browser-websocket-refused.md)
- 281 [A login token kept a certificate's access after its CA was removed](281-token-outlives-removed-ca.md)
- 282 [The command sent new passwords without TLS](282-cli-sends-passwords-unencrypted.md)
- 283 [A CONNECT with a will revealed user names](283-user-names-revealed.md)
- 284 [Short connections skipped a quota](284-quota-skipped-by-new-connections.md)
- 285 [Many connections exceeded a quota](285-quota-debt-forgiven.md)
- 286 [CreatePartitions left no audit event](286-audit-misses-changes.md)
- 287 [A deleted device got a retained message afterward](287-deleted-device-retained-returns.md)
- 288 [One address could lock out all clients](288-one-address-holds-all-slots.md)
- 300 [Deleting a stream delivered its expired commands](300-deleted-stream-delivers-expired.md)
- 301 [A gateway that learned of a stream late reordered publishes in it](301-stale-gateway-reorders-publishes.md)
- 320 [`commitSync` blocked after a topic was created again](320-commit-sync-stalls-after-recreation.md)
- 321 [`can-stop` counted a voter whose disk hung](321-can-stop-ignores-hung-voter.md)
- 322 [Open: a KafkaJS retry drops records of a send to several partitions](322-kafkajs-retry-drops-records.md)
- 323 [Open: a subscription misses inherited retained messages that are replaced after its SUBACK](323-inherited-retained-replaced.md)
- 340 [A returning voter kept other entries under the same terms](340-returning-voter-reuses-term.md)
- 341 [A controller that had lost a move made intact nodes delete the shard](341-lost-move-deletes-replicas.md)
- 343 [Running storage nodes ignored a controller that had gone back](343-storage-node-stale-after-loss.md)
- 344 [A test restore took over a node of the original cluster](344-test-restore-stops-production.md)
- 345 [A diverged node of a secured cluster raised no alert](345-diverged-alert-never-fires.md)
- 360 [A survivor served no partition of two paused nodes](360-paused-nodes-block-reads.md)
- 361 [A node without the controller named dead leaders](361-survivor-advertises-dead-leader.md)
- 362 [A refused commit ended librdkafka's session](362-refused-commit-stops-consumer.md)
- 363 [Running groups stopped after the only survivor restarted](363-restarted-survivor-stops-groups.md)
- 364 [A rejoining consumer waited for its own former id](364-silent-coordinator-stalls-group.md)
- 365 [KafkaJS consumers stalled after a rolling restart](365-kafkajs-restart-stalls-consumers.md)
- 366 [Open bugs of reads during faults](366-open-read-bugs.md)
- 367 [An older copy started just before the returning node answered it](367-older-copy-starts-before-holder-answers.md)
- 380 [A quota starved some connections of its user](380-quota-starves-connections.md)
- 381 [No-local withheld another client's retained messages](381-no-local-replaced-retained.md)
- 382 [A TLS close without FIN held the next connection for 5 s](382-close-notify-holds-successor.md)
- 383 [A session ticket outlived its intermediate certificate](383-ticket-outlives-intermediate.md)
- 384 [A fast reconnect resumed a session that its DISCONNECT ended](384-takeover-ignores-disconnect-expiry.md)
- 385 [An outage published a will if DISCONNECT followed over 64 KiB of waiting packets](385-unread-disconnect-publishes-will.md)
- 395 [A controller leader on slow disks stepped down after its first entry](395-election-backoff-ends-too-early.md)
- 396 [The leadership kept returning to a node whose reads hung](396-leadership-returns-to-stalled-reader.md)
- 397 [A Fetch waited for the stalled disk of a deposed leader](397-fetch-waits-for-deposed-leaders-disk.md)
- 398 [A leader with a stalled disk and one cut link kept its shards](398-stalled-leader-with-cut-link.md)
- 410 [Colliding names and unknown topic ids still stalled a node](410-kafka-table-sizes.md)
- 411 [Publishes within a raised packet size stopped nodes](411-raised-record-size.md)
- 412 [One large publish stopped a shard's compaction](412-large-publish-stops-compaction.md)
- 425 [Open: remaining limits of earlier fixes](425-tests-of-remaining-limits.md)
- 460 [One large upload closed ordinary devices](460-upload-closes-small-buffers.md)
- 475 [A cancelled move isolated a node that had joined after an accepted loss](475-cancelled-move-isolates-node.md)
- 500 [A forward step or downtime expired sessions, commands and records](500-forward-clock-step-expires-early.md)
- 501 [A rebooted clock that was behind by its previous uptime stamped messages](501-rebooted-slow-clock-trusted.md)
- 502 [Retention paused although a record had expired by every clock](502-clock-disagreement-pauses-retention.md)
- 503 [A will missed a stream that had just been created](503-stale-metadata-misroutes-will.md)
- 504 [A will was discarded by outdated rules](504-stale-metadata-discards-will.md)
- 505 [Commands of a producer with a slow clock were acknowledged and dropped](505-slow-producer-clock-expires-commands.md)
- 506 [A resumed host stamped publishes with the time of its suspension](506-resumed-host-stamps-early.md)
- 507 [Health named no remedy for a dead node](507-health-omits-drain-of-dead-node.md)
- 508 [The benchmark's subscriber reported stored readings as lost](508-bench-subscriber-reports-false-loss.md)
- 509 [One clock that was ahead stamped records after a reboot of all hosts](509-fast-clock-stamps-after-restart.md)
- 510 [A connection between nodes outlived its certificate](510-node-connection-outlives-certificate.md)
- 511 [A starting node accepted an expired node certificate](511-expired-node-accepted-at-start.md)
- 512 [Open: an unavailable session shard stops retention after most voters restart](512-unavailable-session-shard-stops-retention.md)
- 520 [A reconnect during a gateway's stall published the will and dropped QoS 0 messages](520-stalled-gateway-takeover.md)
- 521 [A blocked will held its device's publishes to every shard](521-blocked-will-holds-publishes.md)
- 522 [A delayed publish was stored without the refused one before it](522-refused-publish-leaves-hole.md)
- 523 [Client ids with equal 64-bit hashes fenced each other](523-client-fence-keys-collide.md)
- 524 [Open: MQTT histories that a broker cannot tell apart](524-open-mqtt-ambiguities.md)
- 525 [A flood of new client ids disconnected healthy devices](525-client-id-flood.md)
- 526 [A disconnect during an outage was dated at the recovery](526-outage-postpones-disconnect.md)
- 527 [A takeover discarded the will of an accepted connection](527-takeover-discards-will.md)
- 528 [The end of a session dropped its last QoS 2 message](528-session-end-fences-last-publish.md)
- 540 [Nodes deleted a stream whose creation the controller had lost](540-lost-creation-deletes-records.md)
- 541 [A truncation inflated a log's size](541-truncation-inflates-size.md)
- 542 [A voter restarted with an old list of voters](542-stale-voter-list.md)
- 543 [A stalled joiner kept a replaced voter out](543-stalled-joiner-blocks-replacement.md)
- 544 [The scrubber might never reach some entries](544-scrubber-restarts.md)
- 545 [Three disk histories stay open](545-rollbacks-that-look-like-crashes.md)
- 560 [Denied messages were dropped once they filled an inbox](560-withheld-messages-overflow.md)
- 561 [A subscription started early in an unavailable shard](561-subscription-start-in-outage.md)
- 562 [Scans missed or revived inherited retained messages](562-inherited-retained-scan.md)
- 563 [A new stream's messages overtook older ones during an outage](563-stream-creation-order-in-outage.md)
- 564 [A first no-local subscription delivered the client's own message](564-no-local-message-in-flight.md)
- 565 [Wills added tombstones without a limit](565-will-tombstones.md)
- 566 [Open bugs of retained messages and escapes](566-open-session-bugs.md)
- 580 [A forgotten producer was judged by its timestamps](580-forgotten-producer.md)
- 581 [A pipelined batch overtook a refused one](581-pipelined-produce-reordered.md)
- 582 [A Produce with a timeout of 0 always timed out](582-zero-produce-timeout.md)
- 583 [A cut-off leader reported an old end beside another partition's records](583-stale-end-beside-records.md)
- 584 [A rewind through OffsetCommit left no audit event](584-offset-rewind-not-audited.md)
- 585 [An abandoned request was executed if its close was delayed](585-delayed-close-of-abandoned-request.md)
- 586 [Open: Kafka requests that need opposite answers](586-undecidable-kafka-requests.md)
- 587 [Open: a failover extends a crashed member's timeout](587-member-timeout-after-failover.md)
- 602 [`log export` printed deleted records like live ones](602-export-prints-deleted-records.md)
- 603 [`log export-controller` printed nothing after a torn Raft write](603-torn-entry-stops-controller-export.md)
- 604 [`log verify` and `log export` stopped at an unreadable sector](604-unreadable-sector-stops-export.md)
- 605 [Produce accepted compressed batches that librdkafka cannot read](605-batch-unreadable-by-librdkafka.md)
- 606 [One JoinGroup stalled each coordinator in turn](606-subscription-stalls-coordinator.md)
- 607 [A Produce with many denied topics stalled a node's Kafka clients](607-denied-topics-stall-kafka.md)
- 608 [A consumer with an emoji at index 128 of its client id never joined](608-member-id-splits-surrogate-pair.md)
- 609 [Leadership returned to a restarted node before it had replayed its logs](609-handover-before-replay.md)
- 610 [A disk that had lost its last sync won an election beside a running holder](610-resigned-leader-loses-to-shorter-log.md)
- 611 [A large publish stops a storage node with a smaller write-ahead log](611-publish-exceeds-smaller-wal.md)
- 612 [Extreme times in a JWT overflowed](612-jwt-time-overflow.md)
- 630 [After a restore, devices and groups skipped new messages](630-restore-skips-new-messages.md)
- 631 [After a restore, a device got another device's command](631-restore-delivers-foreign-commands.md)
- 632 [A Raft snapshot erased the lost commits of a returning voter](632-snapshot-overwrites-lost-commits.md)
- 633 [With syncs of 1.2 s, restarted voters never started an election](633-slow-sync-prevents-first-election.md)
- 634 [A node whose reads hung kept its shards while another node was down](634-stalled-reader-keeps-leadership.md)
- 635 [After a restore, some devices could never publish at QoS 2](635-restore-fences-qos2-sessions.md)
- 636 [After an accepted loss, running nodes could not write to the shard](636-accepted-loss-blocks-running-writers.md)
- 645 [A cut-off node reported existing streams and groups as absent](645-cut-off-node-reports-absence.md)
- 646 [A hung disk passed the stop check and the health check](646-hung-disk-passes-checks.md)
- 647 [`onelog health` failed against a node of 0.1.0](647-health-of-first-release.md)
- 648 [A retained command stopped a Kafka Streams application](648-retained-command-stops-streams.md)
- 649 [Failed attempt: start a re-created topic above the old offsets](649-offsets-above-deleted-topic.md)
- 650 [Failed attempts: hide deleted records on a cut-off node](650-deleted-records-on-isolated-node.md)
- 651 [A compaction pass filled the disks](651-compaction-exceeds-free-space.md)
- 660 [A revocation stayed pending while any gateway was dead](660-gateway-lease.md)
- 661 [A deleted user's will was published once its name was reused](661-deleted-user-will.md)
- 662 [The decoy SCRAM salt revealed user names](662-decoy-salt-key.md)
- 663 [One user blocked every HTTP request with a body](663-request-body-budget-per-user.md)
- 664 [A partly stored import left no audit event](664-partial-import-not-audited.md)
- 665 [A connection outlived its intermediate certificate](665-connection-outlives-intermediate.md)
- 666 [The cluster port kept trusting a removed CA](666-removed-issuer-stays-trusted.md)
- 667 [A buffered publish was stored after its rule was removed](667-publish-after-rule-removal.md)
- 675 [A timestamp search waited for its client](675-search-waits-for-client.md)
- 676 [Produce accepted more frames that only Java clients can read](676-more-unreadable-frames.md)
- 677 [Open: a stable leader refuses a producer that has followed its redirect](677-followed-redirect-refuses-next-batch.md)
- 685 [Restored voters were refuted at their next restart](685-restored-voters-refuted-later.md)
- 686 [Adding partitions after an accepted loss isolated two nodes](686-added-shards-isolate-nodes.md)
- 687 [KafkaJS stopped at the offsets that a restore had skipped](687-kafkajs-stops-at-skipped-offsets.md)
- 688 [A lost stream creation removed older retained messages](688-lost-creation-removes-retained.md)
- 689 [One damaged entry stops a shard that has lost two replicas](689-damaged-last-copy-stops-shard.md)
- 695 [A stream's creation reordered or blocked a session with denied messages](695-pause-across-stream-creation.md)
- 696 [Deleted retained messages returned during a stream's deletion](696-retained-returns-during-deletion.md)
- 697 [New retained topics evicted replaced messages](697-new-topics-evict-replaced-messages.md)
- 705 [An expired record stopped Kafka Streams and MirrorMaker](705-expired-record-stopped-streams.md)
- 706 [The cluster stalled when certificates that had been renewed expired](706-renewed-certificate-stalled-cluster.md)
- 707 [Correcting a step back restarted the age of earlier messages](707-corrected-step-restarts-expiry.md)
- 708 [A rolling restart left no node that could lead](708-stop-approved-during-replay.md)
- 715 [A takeover or a gateway's shutdown published the will after an unread DISCONNECT](715-unread-disconnect-at-takeover-or-release.md)
- 716 [The end of a session left a hole in its connection's messages](716-ended-session-leaves-hole.md)
- 725 [A windowed result was retained if it followed a retained record](725-windowed-result-retained-by-neighbor.md)
- 726 [A gateway without a lease accepted connections only to close them](726-expired-gateway-accepts-connects.md)
- 727 [A longer failure timeout kept revocations pending](727-revocation-pending-with-longer-failure-timeout.md)
- 728 [Compaction stayed postponed after the disks were enlarged](728-idle-followers-report-no-free-space.md)
- 729 [A publish commits after its device's revocation](729-publish-commits-after-revocation.md)
- 745 [One client's due wills got other devices' new sessions refused](745-due-wills-refuse-new-sessions.md)
- 746 [A will above the retained quota removed its topic's message](746-will-above-quota.md)
- 747 [A slow scan missed retained messages that were replaced meanwhile](747-retained-slow-scan.md)
- 755 [Replaced retained messages exhausted the leader's heap](755-replaced-messages-exhaust-heap.md)
- 756 [A release or takeover missed a DISCONNECT behind a QoS 0 burst](756-throttled-disconnect-publishes-will.md)
- 765 [An incomplete TLS record was not charged to the buffer budget](765-incomplete-tls-record-uncharged.md)
- 766 [A few addresses could block health probes over HTTPS](766-health-probes-blocked.md)
- 767 [Wrong passwords from one address blocked everybody's first login](767-wrong-passwords-block-logins.md)
- 768 [A leader refused valid batches by outdated settings](768-stale-settings-refuse-batch.md)
- 771 [Deleting an unrelated stream hid an inherited retained message](771-other-deletion-hides-inherited-retained.md)
- 800 [The loss of the controller's majority disconnected every device](800-controller-outage-disconnects-devices.md)
- 801 [A will or a Kafka or HTTP write was stored after its rule was removed](801-write-commits-after-rule-removal.md)
- 802 [A new user resumed the sessions of a deleted user of that name](802-recreated-user-inherits-sessions.md)
- 803 [A suspension of most hosts extended message expiry](803-suspension-extends-expiry.md)
- 804 [Clocks that came back ahead after a reboot removed waiting commands](804-step-during-reboot-removes-commands.md)
- 820 [A cut link stalled a gateway's publishes without limit](820-cut-link-stalls-gateway.md)
- 821 [Waiting requests could exceed a session leader's heap](821-waiting-session-requests.md)
- 822 [A takeover's CONNACK waited 4 s for a frozen gateway](822-connack-waits-for-frozen-gateway.md)
- 823 [A failover of the session shard dropped an ended connection's QoS 0 messages](823-failover-forgets-drain.md)
- 824 [Open: two attempts on overlapping connections](824-overlapping-connects-attempts.md)
- 825 [Open: DUP cannot identify an equal QoS 2 message after a restart](825-equal-qos2-message-attempt.md)
- 840 [A scan omitted retained messages after a lost stream creation](840-lost-creation-hides-retained.md)
- 841 [A removal missed the retained messages of its own entry](841-removal-misses-open-entry.md)
- 842 [A full `packet_ids` share refused the PUBREL that would free it](842-full-packet-ids-fence-release.md)
- 843 [An offline QoS 0 subscription held retention](843-qos0-subscription-holds-retention.md)
- 844 [Adding partitions stopped a node that had a filter starting with `!]`](844-filter-hash-polls-kafka-stream.md)
- 845 [UNSUBSCRIBE overflowed the stack](845-refill-overflows-stack.md)
- 846 [Subscription identifiers in inboxes were not charged](846-identifiers-uncharged.md)
- 847 [A change of codec expanded accepted batches](847-codec-change-expands-entry.md)
- 848 [Too many user properties at QoS 0 got the wrong reason code](848-user-property-reason-code.md)
- 850 [An escaped control character looked like literal text](850-escape-marker.md)
- 860 [A proxy's late deletion removed a newer topic](860-late-deletion-of-newer-topic.md)
- 861 [A full producer table refused an archived producer's retry](861-archived-producer-retry-at-bound.md)
- 862 [A retry that was refused again moved behind later batches](862-refused-retry-loses-its-turn.md)
- 863 [A cut-off coordinator fenced a restarted static member](863-stale-coordinator-fences-member.md)
- 864 [A new member's size stopped the existing members](864-newcomer-expels-members.md)
- 865 [An isolated coordinator kept members that never commit](865-isolated-coordinator-keeps-workers.md)
- 866 [A rejecting firewall prevented redirects](866-rejecting-firewall-prevents-redirect.md)
- 867 [An idempotent KafkaJS retry was stored twice](867-kafkajs-idempotent-retry-duplicated.md)
- 880 [An election picked a node that was replaying its log](880-election-picks-replaying-node.md)
- 881 [A partition with over 25 GB of kept records was never compacted](881-large-partition-never-compacted.md)
- 882 [A lone node with a damaged saved image served nothing](882-damaged-image-serves-nothing.md)
- 883 [A survivor outside the in-sync set served nothing](883-out-of-sync-survivor-serves-nothing.md)
- 884 [One damaged entry of the last copy stopped a shard for good](884-damaged-last-copy-stops-shard.md)
- 885 [A shard whose snapshots were all damaged never led again](885-last-snapshot-damage-stops-shard.md)
- 900 [Sessions expired while a cut-off gateway held their connections](900-cut-gateway-expires-connected-session.md)
- 901 [A rolling restart left MQTT.js devices offline](901-starting-node-refuses-connect.md)
- 910 [A command that waited in its gateway was delivered after its expiry](910-waiting-publish-outlives-expiry.md)
- 911 [A gateway that was paused sent commands that had expired meanwhile](911-paused-gateway-sends-expired-command.md)
- 912 [Expired QoS 2 commands that were never sent were delivered after a failover](912-failover-delivers-expired-qos2.md)
- 920 [After a restore, shared subscriptions skipped new messages](920-restore-skips-shared-messages.md)
- 921 [A QoS 2 message is delivered twice if its stream is deleted before the resend (fixed in part)](921-stream-deletion-repeats-qos2.md)
- 922 [After an accepted loss, a share group kept a member that no longer existed](922-lost-member-keeps-leases.md)
- 930 [A hung snapshot write on the leader stopped the controller](930-hung-snapshot-stops-controller.md)
- 931 [One slow follower filled the leaders' disks](931-slow-follower-fills-leader-disks.md)
- 932 [Full disks stayed full after a node's death](932-full-follower-blocks-deletion.md)
- 940 [Kafka Streams counted every record three times after an application reset](940-streams-reset-repeats-records.md)
- 941 [A property with U+FEFF stopped Paho Python for good](941-paho-python-byte-order-mark.md)
- 942 [A command above the advertised packet size made Paho Java 5 reconnect forever](942-paho-java-large-command.md)
- 950 [After an accepted loss, one bad sector cost a whole segment file](950-bad-sector-costs-whole-segment.md)
- 951 [An accepted loss gives up intact entries that no index record covers](951-accept-loss-drops-unindexed-entries.md)
- 955 [A failover published a will although a paused gateway held the DISCONNECT](955-failover-publishes-unconfirmed-will.md)
- 960 [A deletion of several topics reported a deleted one as unknown](960-partly-refused-topic-deletion.md)
- 961 [A survivor redirected clients to nodes that were killed after a pause](961-redirect-to-node-stopped-after-silence.md)
- 1000 [Sessions expired while a gateway without the controller held their connections](1000-partly-cut-gateway-outlives-session.md)
- 1001 [Commands of a leader that missed a correction of the clocks seemed older by the whole step](1001-missed-correction-expires-commands.md)
- 1002 [An expired QoS 2 command that no leader had sent was delivered after a further failover](1002-unsent-qos2-after-second-failover.md)
- 1003 [The time that a PUBLISH waited in a gateway's socket did not count toward its expiry](1003-unread-publish-outlives-expiry.md)
- 1020 [A new leader awaited a retry that its predecessor had stored](1020-redirected-batch-found-in-log.md)
- 1021 [A coordinator's failure made Kafka Streams repeat records](1021-stream-id-limit-saved-late.md)
- 1022 [A forgotten producer's new batch was refused for its timestamps](1022-forgotten-producer-sequence-bound.md)
- 1040 [A truncated segment was repaired one span at a time](1040-truncated-segment-repaired-by-span.md)
- 1041 [A damaged length field sized a direct buffer](1041-damaged-length-sizes-buffer.md)
- 1042 [A node without its segment files counted as in sync](1042-missing-segments-wait-for-scrubber.md)
- 1043 [Removals filled the write-ahead log while a checkpoint waited for space](1043-removals-fill-wal.md)
- 1080 [Most tuning values were accepted unchecked](1080-tuning-values-unchecked.md)
- 1081 [A very large budget for group members refused every member](1081-large-member-budget-overflows.md)
- 1084 [A refused filter with a comma was not refused](1084-refused-filter-split-at-comma.md)
- 1110 [The simulator demanded writes while the time was ambiguous](1110-simulator-demands-writes-with-ambiguous-clocks.md)
- 1111 [A secured cluster with separate voters could not be restored](1111-secured-restore-has-no-users.md)
- 1112 [A restore formed a second cluster](1112-restore-forms-second-cluster.md)
- 1120 [A cut link to the controller's leader published wills and disconnected devices](1120-cut-link-to-controller-leader.md)
- 1121 [Health advised a drain for a node without replicas](1121-drain-advice-without-replicas.md)
- 1150 [A forgotten producer's retry from epoch 0 was stored again](1150-forgotten-producer-earlier-epoch.md)
- 1160 [A QoS 2 command that its gateway had dropped was delivered after a newer one](1160-dropped-qos2-command-returns-out-of-order.md)
- 1161 [A QoS 2 command that a failed leader had dropped is delivered after a newer one](1161-uncommitted-expiry-reorders-qos2.md)
- 1170 [The refusal of an expired command duplicated other records](1170-expired-command-duplicates-records.md)
- 1171 [A partition in two steps expires connected sessions](1171-staged-partition-expires-session.md)
- 1200 [A deposed leader gave final errors to idempotent batches](1200-final-error-without-quorum.md)
- 1201 [The retry of a stored batch was judged by newer metadata](1201-retry-judged-by-new-metadata.md)
- 1202 [A wrap of sequences lowered an expired producer's bound](1202-sequence-bound-after-wrap.md)
- 1203 [Open: another producer's identical batch passes as a retry](1203-identical-batch-passes-as-retry.md)
- 1204 [A former member's commit skipped records of a topic that was created again](1204-former-member-commits-deleted-position.md)
- 1220 [One session shard without a leader postponed delayed wills without a bound](1220-outage-postpones-wills-without-bound.md)
- 1221 [A dense QoS 2 backlog expired whole after one drop](1221-dense-qos2-backlog-expires-whole.md)
- 1222 [A readable message kept a Paho client from its fallback](1222-readable-message-clears-fallback.md)
- 1223 [A DISCONNECT that a cut-off gateway reported after the grace period was ignored](1223-late-disconnect-ignored.md)
- 1224 [A refused CONNECT created a session](1224-refused-connect-creates-session.md)
- 1225 [One crash delivered QoS 2 commands that had expired before the device connected](1225-failover-delivers-long-expired-qos2.md)
- 1226 [A refused CONNECT canceled the previous connection's will](1226-refused-connect-cancels-will.md)
- 1240 [An entry in a payload was taken for a real one](1240-payload-taken-for-entry.md)
- 1241 [Sessions could not be deleted although over a third of the WAL was free](1241-withheld-wal-blocks-session-deletion.md)
- 1260 [With a commit quorum of 3, an accepted loss of a voter elected a replica that lacked commits](1260-accepted-loss-elects-lagging-replica.md)
- 1261 [A gateway that reached only some leaders stayed ready](1261-partly-cut-gateway-stays-ready.md)
- 1262 [The controller's leadership was offered to a voter that could not be elected](1262-transfer-to-voter-without-quorum.md)
- 1263 [Commands of a leader that missed a forward step expired early](1263-missed-step-ages-commands.md)
- 1264 [One dead storage node let a corrected step delay the expiry of earlier messages](1264-dead-node-keeps-correction-pending.md)
- 1265 [A restart after an accepted loss waits for the lost node again](1265-restart-after-accepted-loss-waits.md)
- 1266 [A lost sync won an election while its other holder was reconnecting](1266-lost-sync-beside-reconnecting-holder.md)
- 1280 [A wait that reached no node exited with 1](1280-wait-timeout-exit-code.md)
- 1281 [One slow disk under the controller's leader delayed every offset commit](1281-slow-controller-disk-delays-commits.md)
- 1300 [The console showed no streams after a restart without a quorum](1300-overview-empty-without-quorum.md)
- 1301 [A former storage node loaded deleted users](1301-former-storage-node-stale-image.md)
- 1302 [`tail --last N` printed fewer than N records](1302-tail-counts-offsets.md)
- 1303 [Three users blocked an administrator's large requests](1303-users-block-administrator-bodies.md)
- 1320 [A QoS 2 resend behind a newer message was stored twice](1320-overtaken-qos2-resend-stored-twice.md)
- 1340 [Open: another program takes the released reserve](1340-other-program-takes-reserve.md)
- 1400 [Lagging groups shared the read limit of scans](1400-lagging-groups-share-scan-limit.md)
- 1401 [A node's key grants full control](1401-node-key-grants-full-control.md)
- 1402 [Helm pods can read each other's keys](1402-helm-pods-share-node-keys.md)
- 1403 [The ticket secret impersonates any certificate](1403-ticket-secret-impersonates.md)
- 1404 [A stopped reader stops the writes of all streams](1404-stopped-reader-fills-disks.md)
- 1405 [Two pods pass the pre-stop hook together](1405-two-pods-pass-pre-stop.md)
- 1406 [One client fills a share of memory](1406-one-client-fills-share.md)
- 1407 [Floods are paced per connection](1407-flood-paced-per-connection.md)
- 1408 [A producer outruns routing](1408-producer-outruns-routing.md)
- 1409 [Replicas are deleted in one task](1409-replica-deletion-undivided.md)
- 1410 [Retained messages are removed in one task](1410-retained-removal-undivided.md)
- 1411 [A stream's deletion rewrites all its groups at once](1411-stream-deletion-rewrites-all-groups.md)
- 1412 [Lagging leaders exceed the share for sessions](1412-lagging-leaders-exceed-share.md)
- 1420 [One inverted bit deleted all compacted records after `accept-loss`](1420-accept-loss-drops-compacted-records.md)
- 1421 [With a damaged snapshot, `log export` omitted the compacted records](1421-export-stops-at-first-gap.md)
- 1422 [A rebuilt state failed at the first QoS 2 message of a lost session](1422-lost-session-opening-crashes-rebuild.md)
- 1423 [The largest `http.max_connections` stopped HTTP](1423-http-max-connections-overflows.md)
- 1424 [An unaligned `wal_bytes` gave a stack trace](1424-unaligned-wal-bytes.md)
- 1425 [A Mosquitto 2.0 bridge over MQTT 5 loses commands](1425-mqtt5-bridge-loses-commands.md)
- 1426 [A replica gave up its missing segments while their holder restarted](1426-restore-of-segments-ends-early.md)
- 1430 [A voter wrote a snapshot after it was closed](1430-snapshot-outlives-closed-voter.md)
- 1431 [Commands were acknowledged and dropped after their producer's clock had stopped](1431-stopped-producer-clock-drops-commands.md)
- 1432 [A former member's valid commits were refused in the consumer protocol](1432-commit-refused-after-unsubscribe.md)
- 1433 [A partition between two sites failed the readiness of every gateway](1433-site-partition-fails-all-gateways.md)
- 1434 [A slow disk and a cut link made the controller's leadership alternate](1434-slow-disk-and-cut-link-alternate.md)
- 1435 [A second clock step made a cut-off leader's commands expire early](1435-second-step-expires-commands.md)
- 1436 [`accept-loss` did nothing for a damaged last copy that had a leader](1436-accept-loss-skips-last-copy.md)
- 1437 [A former member's valid commits are refused after a reconnect](1437-former-member-commit-refused.md)
- 1438 [Java 4.0 to 4.2 members commit a deleted topic's position](1438-older-java-member-keeps-position.md)
- 1439 [A non-voter that regains the storage role in its upgrade loads deleted users](1439-upgraded-non-voter-loads-deleted-user.md)
- 1440 [A resumed session's will was published before its delay](1440-deferred-expiry-publishes-will.md)
- 1441 [A rolling restart lets expired sessions resume](1441-leader-changes-defer-expiry.md)
- 1442 [A test of the HTTP connection limit failed once](1442-probe-test-without-eviction.md)
- 1451 [An acknowledgment during a controller outage was lost](1451-acknowledgment-lost-without-controller.md)
- 1452 [A brief use of the disk reserve lets a rolling restart revive sessions](1452-reserve-use-defers-expiry.md)
- 1453 [A long tail counts from a later end in some shards](1453-deferred-tail-counts-from-new-end.md)
- 1454 [A stale commit is stored after a quorum outage](1454-quorum-outage-accepts-stale-commit.md)
- 1455 [A coordinator's failover forgets a generation that JoinGroup confirmed](1455-failover-forgets-joined-generation.md)
- 1500 [A damaged pass result cost all compacted records, and readers hung](1500-lost-pass-result-drops-compacted-topic.md)
- 1501 [One unreadable span ended the restore of a whole segment](1501-restore-gives-up-whole-segment.md)
- 1502 [Open: no command gives up a span that all in-sync replicas lack](1502-span-unreadable-on-all-replicas.md)
- 1520 [A planned stop dropped QoS 2 messages of a shared subscription](1520-planned-stop-drops-shared-qos2.md)
- 1521 [A QoS 2 command that followed its device's DISCONNECT never expired](1521-command-after-disconnect-outlives-expiry.md)
- 1522 [After an accepted loss with a commit quorum of 3, two checks preserved too few votes](1522-votes-miscounted-after-identifier-skip.md)
- 1523 [The retry of a stored batch was refused after a topic's re-creation or a wrap of sequences](1523-old-retry-refused-as-out-of-order.md)
- 1524 [A storage outage expired the sessions of the devices that it had disconnected](1524-storage-outage-expires-sessions.md)
- 1525 [A paused gateway refused a CONNECT whose will had been published](1525-refusal-follows-published-will.md)
- 1526 [A retry that overtook the report of a refusal lost the pending will](1526-retry-overtakes-refusal.md)
- 1540 [One crash delivered a whole backlog of QoS 2 commands that expired after the device had connected](1540-crash-delivers-backlog-that-expired-later.md)
- 1560 [`accept-loss` gave up the rest of an unindexed segment file](1560-accept-loss-drops-rest-of-unindexed-file.md)
- 1561 [The search after `accept-loss` can recover an embedded entry](1561-accept-loss-recovers-embedded-entry.md)
- 1570 [A cut-off gateway's devices get their wills published despite a DISCONNECT](1570-isolated-disconnect-publishes-will.md)
- 1571 [A storage outage expired the sessions of devices that had just disconnected](1571-outage-expires-offline-sessions.md)
- 1572 [A cut-off gateway refused a CONNECT whose will had been published](1572-isolated-refusal-publishes-will.md)
- 1580 [A restart of all voters made a cut-off leader's later commands expire early](1580-voter-restart-ends-step-delay.md)
- 1581 [A node that regained the storage role in its upgrade loaded deleted users](1581-restored-storage-role-loads-deleted-user.md)
- 1582 [A backward step across two forward steps aged earlier data](1582-backward-step-subtracted-twice.md)
- 1583 [With 1 s per sync and a cut link, the controller's elections repeat](1583-very-slow-disk-repeats-elections.md)
- 1590 [The search after `accept-loss` recovered another shard's entries](1590-search-recovers-misdirected-block.md)
- 1595 [A gateway's partition extends session expiry and cancels due wills](1595-late-disconnect-extends-expiry.md)
- 1596 [A storage outage published the delayed will of a session that then resumed](1596-outage-publishes-will-of-resumed-session.md)
- 1600 [A shard's outage counted toward the expiry of offline sessions](1600-shard-outage-counts-toward-expiry.md)
- 1601 [A rolling restart revived expired sessions](1601-leader-changes-defer-expiry.md)
- 1602 [A lost connection's delayed will blocked the removal of expired sessions](1602-delayed-will-blocks-expiry.md)
- 1603 [A second refused CONNECT left its session connected](1603-stale-marker-keeps-refused-connection.md)
- 1605 [The will of a CONNECT that got no CONNACK is published](1605-unanswered-connect-publishes-will.md)
- 1620 [Open: franz-go stops at a topic that is created again](1620-franz-go-keeps-deleted-topic-id.md)
- 1621 [A long `tail --last N` printed too few records](1621-long-tail-counts-offsets.md)
- 1641 [An older copy that starts alone answers its old users](1641-older-copy-answers-alone.md)
- 1680 [The documented backup command hid a second backup inside the first](1680-second-backup-nests-copy.md)
- 1681 [The audit reported refused commands as lost](1681-bench-reports-refused-as-lost.md)
- 1682 [A stream could take the internal stream's name](1682-stream-named-sessions.md)
- 1683 [`group_removed` reported a lag that was up to 5 s old](1683-group-removed-uses-stale-lag.md)
- 1684 [A voter that missed its own addition does not vote](1684-joining-voter-withholds-vote.md)
- 1685 [Two initial storage nodes silently meant two replicas](1685-initial-nodes-lower-replication.md)
- 1700 [After a restore, the password reset and `accept-loss` waited for each other](1700-restore-blocks-password-reset.md)
- 1701 [`onelog local` printed commands with unquoted paths](1701-local-prints-unquoted-paths.md)
- 1702 [The manual omitted a step for dropping the `controller` role](1702-removed-founder-keeps-controller-role.md)
- 1720 [A size limit that was not exceeded let compacted records expire early](1720-size-limit-expires-compacted-records.md)
- 1740 [A former member's old position was stored in a topic that it never acknowledged](1740-unreceived-assignment-skips-records.md)
- 1741 [Another deleted topic caused the refusal of a former member's valid commit](1741-other-deleted-topic-refuses-commit.md)
- 1742 [A Java 4.0 to 4.2 member that calls `committed` can commit a deleted topic's position](1742-committed-call-skips-records.md)
- 1743 [A long tail search skipped records after a change of leader](1743-tail-search-restarts-at-new-end.md)
- 1744 [A former member's old position was stored if it had reconnected since the deletion](1744-topic-revoked-before-reconnect.md)
- 1745 [A former member's valid commits are refused if its assignment is unknown](1745-former-member-with-unknown-assignment.md)
- 1746 [A member's old position was stored before it had acknowledged the new topic](1746-commit-before-acknowledgment.md)
- 1747 [Kafka Streams shuts down if its source topic is created again after a change of coordinator](1747-refused-commit-stops-streams.md)
- 1760 [Devices whose only gateway was cut off lost their sessions](1760-cut-off-gateway-loses-sessions.md)
- 1761 [Heartbeats used up the sessions' disk reserve](1761-heartbeats-use-up-disk-reserve.md)
- 1762 [A corrected backward step erases a shard's outages](1762-backward-step-erases-outages.md)
- 1763 [An outage before a shard's first heartbeat makes a later outage count](1763-second-outage-counts-toward-expiry.md)
- 1764 [After a full restart, a will is published before its session ends](1764-restart-publishes-will-early.md)
- 1765 [Slow commits delay session expiry](1765-slow-commits-delay-expiry.md)
- 1780 [A commit of an owned partition failed when another member joined or left](1780-owned-partition-commit-refused.md)
- 1781 [Paho Java over MQTT 5 delivers a resent QoS 2 message twice](1781-paho-delivers-qos2-resend-twice.md)
- 1790 [A test of connection order ran inside the unordered window](1790-connection-order-test-window.md)
- 2023 [An expired command was shown as queued, and then looked delivered](2023-expired-command-shown-as-queued.md)
- 2222 [A shard that was added after an accepted loss stopped its nodes](2222-added-shard-stops-its-nodes.md)
- 2400 [A shard loop missed a connection that preceded it](2400-late-endpoint-misses-connection.md)
- 2401 [A forming group was saved without a protocol](2401-forming-group-saved-without-protocol.md)
- 2402 [A publish was acknowledged at the commit of a copy](2402-acknowledgment-at-commit-of-copy.md)
- 2500 [Commands without an outcome, or with two](2500-every-command-has-one-outcome.md)
- 2600 [Three causes of intermittent test failures](2600-intermittent-test-failures.md)
- 2725 [An index record names its segment file](2725-misdirected-index.md)
- 2790 [A short backlog search waited for other sessions' passes](2790-short-search-awaits-other-passes.md)
- 2791 [The tiering checker took an upload backlog for a stall](2791-deletions-await-upload-backlog.md)
- 2792 [A repaired follower took evicted records for deleted ones](2792-older-snapshot-after-eviction.md)
- 2793 [A replacement never ended after the removal of another voter](2793-substitute-that-must-stay.md)
- 2794 [The simulator's event reader never reached its target](2794-event-reader-chased-its-target.md)
- 2800 [Collector pauses with many sessions](2800-collector-pauses.md)
- 2801 [Quiet shards join the bulk rounds](2801-quiet-shards-join-bulk-rounds.md)
- 2840 [Congestion collapse after an outage](2840-congestion-collapse.md)
- 2841 [A handover rebuilt the former leader's sessions](2841-handover-without-truncation.md)
- 2863 [A lagging reader stayed behind the tail cache for good](2863-readers-stuck-behind-the-cache.md)
- 2890 [The offsets that a restore skips counted as records](2890-skipped-offsets-count-as-records.md)
- 2900 [The collector deleted live objects of a bucket with unordered listings](2900-unordered-listings.md)
- 2901 [No deletion on servers that require Content-MD5](2901-deletions-without-md5.md)
- 2902 [Backups of an abandoned history shadowed all later ones](2902-backups-of-an-abandoned-history.md)
- 2903 [A restored cluster forgot its source's clock steps](2903-timeline-of-a-restore.md)
- 2904 [A new QoS 2 command got a packet id that its device still held](2904-packet-ids-after-a-loss.md)
- 2905 [Disabling uploads dropped the uploaded history from the backup](2905-disabled-uploads-in-a-backup.md)
- 2906 [An idle shard renewed its empty backup after uploads were enabled](2906-enabled-uploads-in-a-backup.md)
- 2907 [A stream restore revived a split that an earlier restore had lost](2907-stream-restore-of-a-lost-split.md)
- 2908 [A stream restore lacked the inherited retained messages](2908-inherited-retained-in-a-stream-restore.md)
- 2909 [A restored stream waited for a dead node](2909-stream-restore-with-a-dead-node.md)
- 2910 [A restore to just before a deletion replayed the whole stream](2910-replay-of-a-deleted-stream.md)
- 2911 [A session with QoS 2 state in a lost shard could not publish](2911-qos2-state-in-a-lost-shard.md)
- 2912 [Readers of the store evicted each other's blocks](2912-readers-evict-each-other.md)
- 2913 [A stream that was once compacted never uploaded](2913-uploads-after-compaction.md)
- 2914 [The uploaded records of an idle stream stayed on the disks](2914-idle-stream-stays-local.md)
- 2915 [An idle shard renewed a backup that had lost an object](2915-incomplete-backup-renewed.md)
- 2916 [A parent freed its moved retained messages before the backups had the split](2916-moved-messages-await-backups.md)
- 2917 [A cut lacked the hand-off of a stream without remote storage](2917-cut-of-a-local-split.md)
- 2919 [A restore did not mention the newer backups](2919-newer-backups-unmentioned.md)
- 2920 [A backup wrote one object for each read of the log](2920-one-object-per-read.md)
- 2921 [A restored stream refused a gateway's writes without end](2921-confirmation-outlives-stream-restore.md)
- 2950 [A waiting offset was outside the log](2950-waiting-offset-out-of-range.md)
- 2951 [A copy of a group waited for its original](2951-copied-waiting-offset.md)
- 2952 [A group waited for records that its parent had deleted](2952-group-waits-for-deleted-records.md)
- 2953 [A Java group read no child for five minutes](2953-java-group-misses-children.md)
- 2954 [A stream could be both split and compacted](2954-split-and-compaction.md)
- 2955 [A split multiplied the client fences](2955-split-multiplies-fences.md)
- 2956 [Deleting a stream reordered a device's publishes](2956-deletion-reorders-publishes.md)
- 2957 [An old retained message followed a child's newer one](2957-old-retained-follows-newer.md)
- 2958 [A split hid retained messages of `mqtt`](2958-split-hides-inherited-retained.md)
- 2959 [A parent kept moved retained messages for the retention time](2959-split-keeps-retained-copies.md)
- 2960 [Windowed results were refused after a growth](2960-windowed-keys-after-growth.md)
- 2962 [A position before a restore's gap was outside the log](2962-offset-before-restore-gap-out-of-range.md)
- 3000 [A committed batch was dropped as the retry of an aborted one](3000-batch-matches-aborted-batch.md)
- 3001 [A late batch of an aborted transaction was committed with the next one](3001-late-batch-joins-next-transaction.md)
- 3002 [A replaced static member committed its transaction](3002-replaced-member-commits-offsets.md)
- 3003 [Aborted transactions blocked new producers, and long transactional ids stopped a node](3003-aborted-ranges-fill-producer-share.md)
- 3005 [On full disks an abandoned transaction never ended](3005-full-disk-never-aborts.md)
- 3006 [A KafkaJS commit failed after its coordinator's restart](3006-kafkajs-commit-refused.md)
- 3007 [A seal forgot transactions, and a staged rewind held no records](3007-transaction-state-gaps.md)
- 3008 [`find-hanging` listed healthy transactions at a follower](3008-follower-describes-hanging-transactions.md)
- 3009 [Consumers of large batches evicted each other](3009-large-batch-fetches-evict-each-other.md)
- 3010 [The offsets of an aborted KafkaJS transaction were committed with the next one](3010-late-offsets-on-open-connection.md)
- 3050 [Losing a site stopped shards while replicas moved within it](3050-elections-know-sites.md)
- 3051 [A brief outage during a drain moved replicas out of their site](3051-drain-keeps-sites.md)
- 3052 [Stop checks approved stops that ended writes](3052-stop-checks-use-sites-and-links.md)
- 3053 [The systemd unit took no stop lease](3053-systemd-hook-finds-listener.md)
- 3054 [A revoked device published through a removed gateway](3054-revocation-fences-removed-gateway.md)
- 3055 [An abort was answered with 503, took effect and was not logged](3055-abort-with-unknown-outcome.md)
- 3056 [A node that missed `set-address` refused the moved voter for good](3056-missed-address-declaration.md)
- 3057 [A rewind in a transaction had no audit line](3057-transactional-rewind-is-logged.md)
- 3058 [No alert fired when commands were deleted unread](3058-alert-counts-deleted-commands.md)
- 3059 [Health was briefly unavailable after a restart](3059-health-during-returning-leaderships.md)
- 3060 [An empty `data_dir` was accepted](3060-empty-path-setting.md)
- 3061 [Deleting the ACL All left its access in force](3061-acl-all-is-a-rule.md)
- 3062 [A site port stranded a lagging consumer](3062-site-ports-do-not-redirect.md)
- 3063 [A stream could be named `__transactions`](3063-reserved-transaction-stream-name.md)
- 3064 [A forwarder's resend passed as a producer's retry](3064-forwarded-resend-is-no-retry.md)
- 3100 [Outcomes made a share group lose QoS 0 commands](3100-shared-qos0-dropped-while-connected.md)
- 3101 [Old outcomes answered the commands of a recreated stream](3101-recreated-stream-outcomes-collide.md)
- 3102 [A returned lease forgot that it was sent](3102-shared-sent-command-reported-unsent.md)
- 3103 [A delivered retained command expired at each reconnect](3103-retained-command-expires-after-delivery.md)
- 3104 [A range said `dropped` before a command was delivered](3104-range-reports-delivered-command-dropped.md)
- 3105 [Small commands kept a hung device online](3105-hung-device-stays-online.md)
- 3106 [A resuming subscriber turned other outcomes into gaps](3106-backlog-drain-turns-outcomes-into-gaps.md)
- 3107 [A No Local match left a command without an outcome](3107-no-local-command-has-no-outcome.md)
- 3108 [Switching outcomes off and on lost those of waiting commands](3108-events-switch-drops-pending-outcomes.md)
- 3109 [The first commands after switching outcomes on had none](3109-events-on-misses-first-commands.md)
- 3110 [A deleted stream's compacted broadcast had no outcomes](3110-deleted-broadcast-lacks-outcomes.md)
- 3111 [After a split, a retained command's outcome named no record](3111-split-changes-retained-outcome-position.md)
- 3112 [An aborted command stayed pending](3112-aborted-command-stays-pending.md)
- 3113 [A discarded QoS 0 command was reported as sent](3113-oversized-qos0-reported-sent.md)
- 3114 [A retained command's outcome had no publish time](3114-retained-outcome-lacks-publish-time.md)
- 3115 [MQTT 3.1 refused unused bits in a SUBSCRIBE](3115-mqtt31-subscribe-unused-bits.md)
- 3116 [A stream that was created during a failover lacked its first outcomes](3116-created-stream-failover-lacks-outcomes.md)
- 3150 [Concurrent HTTP reads of large compressed batches stopped all nodes](3150-http-reads-exhaust-heap.md)
- 3151 [Concurrent listings stopped the node that served them](3151-listings-exhaust-heap.md)
- 3152 [Waiting commands with large correlation data stopped nodes at every start](3152-correlation-data-exhausts-heap.md)
- 3153 [Batches at the decompressed limit stopped a node with a small heap](3153-large-batches-exhaust-small-heap.md)
- 3154 [HTTP reads of records with zero bytes still stopped the serving node](3154-json-expansion-exhausts-heap.md)
- 3200 [A cluster that was being restored refused valid passwords](3200-logins-during-a-restore.md)
- 3201 [Nodes wrote to a store that another cluster owned](3201-writes-after-a-fence.md)
- 3210 [Sessions expired, and wills were published, while their CONNECT waited in a gateway](3210-deadlines-overtake-waiting-connects.md)
- 3211 [After a storage outage of over 15 s, a healthy gateway's wills were canceled](3211-long-outage-cancels-wills.md)
- 3212 [CONNECTs that waited for one unavailable shard kept other devices from connecting](3212-blocked-connects-hold-slots.md)
- 3213 [After commits slowed down, wills waited for tens of seconds, and a planned stop lost them](3213-end-reports-trickle.md)
- 3214 [A gateway that reached a new leader late had its wills canceled by CONNECTs](3214-late-gateway-cancels-wills.md)
- 3215 [A follower answered OFFSET_OUT_OF_RANGE for records that were not deleted](3215-follower-refuses-pending-deletion.md)
- 3216 [A sole survivor stopped serving reads once retention had deleted records](3216-survivor-stops-reads-after-deletion.md)
- 3218 [A producer that was fenced during the search for its retry's original got UNKNOWN_PRODUCER_ID](3218-fence-during-search-for-original.md)
- 3219 [After an abort, franz-go's next commits failed](3219-franz-go-commit-fails-after-abort.md)
- 3300 [Twelve documented steps failed or misled](3300-manual-steps.md)
- 3301 [The manual contradicted itself in 26 places](3301-contradictions-in-the-manual.md)
- 3320 [A group that stopped before its first commit had lag 0](3320-lag-before-first-commit.md)
- 3321 [The list showed a dead gateway's devices as connected](3321-listed-devices-of-lost-gateway.md)
- 3350 [A repeated hand-off reverted the retained messages of siblings](3350-repeated-handoff-reverts-siblings.md)
- 3351 [An operator's abort ended a transaction in one partition only](3351-partial-abort.md)
- 3352 [A removed group's unread count included the offsets that a restore had skipped](3352-removed-group-counts-skipped-offsets.md)
- 3370 [A group that never committed a parent's last record never got the children](3370-uncommitted-parent-stalls-children.md)
- 3371 [A replay read parent and child side by side](3371-reset-waits-for-parents.md)
- 3372 [An old consumer never reached the end of an empty child](3372-old-consumer-below-empty-child.md)
- 3421 [A reserved QoS 2 command arrived twice after a failover](3421-reserved-command-repeated.md)
- 3422 [Canceled reservations kept a connected device from getting any command](3422-cancellations-starve-device.md)
- 3423 [A command was reported as dropped, and then delivered to the same client id](3423-dropped-command-is-delivered.md)
- 3424 [An inherited reservation blocked a device's SUBACK, and so its readings](3424-inherited-reservation-blocks-subscribe.md)
- 3425 [A command was reported as dropped, and then delivered through a shared subscription](3425-dropped-command-reaches-share-member.md)
- 3461 [One unavailable shard could take all held bytes](3461-one-shard-took-all-held-bytes.md)
- 3462 [The heap's growth paused storage nodes](3462-heap-growth-paused-nodes.md)
- 3465 [Idle shards returned at once after a long catch-up](3465-idle-shards-returned-at-once.md)
- 3481 [Forwarding slowed a storm of CONNECTs](3481-forwarding-slows-connect-storm.md)
- 3482 [A frozen relay dropped the message of an unanswered connection](3482-frozen-relay-delays-connects.md)
- 3483 [`tuning.relay.min_period` was not a minimum](3483-relay-min-period.md)
- 3500 [A session expired while its CONNECT waited for a retained will's reservation](3500-session-expires-behind-reservation.md)
- 3501 [A group whose members left before its first commit held no retention](3501-group-without-commit-holds-nothing.md)
- 3502 [A restore after two splits repeated only the second hand-off](3502-restore-skips-earlier-handoff.md)
- 3503 [A restore from backups of cluster version 3 reverted the retained messages of siblings](3503-version-3-restore-reverts-siblings.md)
- 3504 [A restored stream could lack more than its last two minutes](3504-deleted-stream-lacks-last-records.md)
- 3505 [After a loss, a device could discard the resend of a new QoS 2 message](3505-resend-with-held-packet-id.md)
- 3506 [The collector could delete a listed range without records](3506-collector-deletes-empty-range.md)
- 3507 [A stopping gateway did not await the reports of normal disconnects](3507-stop-abandons-disconnect-reports.md)
- 3508 [A restore with `--latest` reported a time after a transaction that it had lost](3508-restored-time-passes-open-transaction.md)
- 3509 [Batches with `acks=0` that wait for a quota are lost when memory is full](3509-quota-wait-in-full-memory.md)
- 3510 [A resumed node staged the forwarded offsets of an aborted transaction in the next one](3510-resumed-node-stages-aborted-offsets.md)
- 3511 [An abandoned AddPartitionsToTxn began a transaction that fenced its producer](3511-abandoned-request-begins-transaction.md)
- 3512 [A returning site appended an abandoned batch after newer ones](3512-returning-site-appends-old-batch.md)
- 3513 [A resumed node executed an abandoned HTTP deletion on a newer stream](3513-abandoned-http-change.md)
- 3530 [A reset group inherited an expired wait](3530-reset-inherits-expired-wait.md)
- 3531 [Concurrent resets shared a waiting offset](3531-concurrent-resets-share-offset.md)
- 3533 [The offsets of lost records counted as records](3533-lost-offsets-counted-as-records.md)
- 3535 [Each change of leader postponed delayed wills by 15 s](3535-leader-change-postpones-wills.md)
- 3537 [A restore of a deleted local stream reverted its retained messages](3537-deleted-local-stream-reverts-retained.md)
- 3538 [A group waited for ever for a parent's lost records](3538-lost-records-hold-child.md)
- 3539 [Two clients skip records by themselves](3539-clients-that-skip-records.md)
- 3560 [Commands in flight at their stream's deletion had no event](3560-deleted-stream-lacks-outcomes.md)
- 3601 [A start without its volume cost a storage node its replicas](3601-empty-directory-refutes-volume.md)
- 3700 [A gateway's key could write in another node's name, and stop storage nodes](3700-gateway-key-writes-as-another-node.md)
- 3701 [One principal could fill the memory for sessions](3701-largest-holder-of-sessions.md)
- 3702 [One user could fill the memory for consumer groups](3702-largest-holder-of-groups.md)
- 3706 [An abort whose repetition got 409 was not logged](3706-refused-abort-is-logged.md)
- 3707 [AlterConfigs undid a reassignment](3707-alter-configs-keeps-pinning.md)
- 3731 [A copy used the store of an original that was running](3731-copy-beside-running-original.md)
- 3732 [Readers waited for ever at objects that a lost history had deleted](3732-rolled-back-log-start.md)
- 3733 [`objects_missing` outlasted the object's return](3733-missing-object-outlasts-return.md)
- 3734 [A rehearsal took a part of a cut for a whole backup](3734-rehearsal-takes-part-of-cut.md)
- 3735 [The objects of a stream with a skipped id outlasted its deletion](3735-skipped-id-never-collected.md)
- 3736 [A failover left the record ends of lost records](3736-failover-keeps-lost-record-ends.md)
- 3737 [A failing search for record ends blocked those of later splits](3737-failing-search-blocks-later-splits.md)
- 3741 [A full follower never freed its disk, although the store had its records](3741-full-follower-never-evicts.md)
- 3742 [Full followers kept uploaded segments, and stopped all writes](3742-full-followers-keep-open-segments.md)
- 3743 [A stale marker ended a deleted stream's restore period at once](3743-stale-deletion-marker.md)
- 3770 [A batch that preceded its connection's close was dropped](3770-batch-before-close-dropped.md)
- 3771 [Batches that waited for a quota filled the memory](3771-quota-waits-in-the-socket.md)
- 3772 [A late batch behind a proxy joined the next transaction](3772-late-batch-behind-proxy.md)
- 3773 [An abandoned InitProducerId fenced its own producer](3773-late-init-fences-producer.md)
- 3774 [A forwarded batch outlasted its client behind a cut link](3774-forwarded-batch-behind-cut-link.md)
- 3775 [A Fetch hung on a follower's stalled disk](3775-fetch-hangs-on-follower-disk.md)
- 3776 [Consumers of forwarded large batches evicted each other](3776-forwarded-fetch-lacks-reservation.md)
- 3777 [A topic started at offset 0 again after 4,000 later deletions](3777-evicted-topic-starts-at-zero.md)
- 3778 [One unavailable coordinator blocked all new transactions of a shard loop](3778-silent-coordinator-blocks-others.md)
- 3779 [Forwarded fetches stopped the leaders in the other sites](3779-forwarded-fetches-exhaust-leaders.md)
- 3781 [A node that was about to stop refused a member's leave](3781-stopping-node-refuses-leave.md)
- 3801 [Presence that was switched off and on left no gap](3801-presence-off-leaves-no-gap.md)
- 3802 [A session expired while its CONNECT waited in a cut-off gateway](3802-expiry-behind-silent-gateway.md)
- 3803 [One stream shard delayed a device's messages from all others](3803-blocked-sources.md)
- 3804 [A leader's fast clock ended sessions up to 1.5 s early](3804-fast-clock-expires-session.md)
- 3805 [One unreadable command stopped, and then lost, all outcomes of its session shard](3805-unreadable-command-blocks-outcomes.md)
- 3806 [A device's description listed an uncommitted offset](3806-description-lists-reserved-entry.md)
- 3807 [A confirmed reservation could make a retained scan skip moved keys](3807-restarted-scan-takes-new-shard-count.md)
- 3809 [An old retained message followed an inherited reservation](3809-catch-all-scan-follows-reservation.md)
- 3810 [An unavailable stream shard stopped the `no_subscriber` outcomes of healthy ones](3810-unavailable-shard-blocks-no-subscriber.md)
- 3811 [The end of a session with a full inbox turned outcomes into a gap](3811-session-end-exceeds-entry.md)
- 3840 [Voters that booted without an agreement on the time kept no monotonic count](3840-reboots-without-agreement.md)
- 3842 [A restored shard never got a second leader](3842-restored-shard-has-one-vote.md)
- 3843 [A replay does not wait in a child that has deleted records](3843-truncated-child-precedes-parent.md)
- 3846 [A backup that outlived its leadership kept its task slot for ever](3846-deposed-backup-keeps-its-slot.md)
- 3847 [A search for a retained copy in a deleted stream never ended](3847-endless-search-in-deleted-stream.md)
- 3870 [Recurring transfers withheld idle leaderships](3870-transfers-withhold-leaderships.md)
- 3871 [An expiry marker of a lost history deleted new records](3871-stale-expiry-deletes-new-records.md)
- 3874 [A new stream counts as subscribed for a moment](3874-new-stream-counts-as-subscribed.md)
- 3875 [A checker's deadline ignored the uploads that a cut awaits](3875-cut-awaits-upload-backlog.md)
- 3880 [A shard with one dead replica and one full disk was not repaired](3880-full-disk-prevents-repair.md)
- 3881 [A handover of a busy session shard timed out on a slow link](3881-handover-times-out.md)
- 3883 [A slow node that led nothing was never demoted](3883-slow-follower-not-demoted.md)
- 3884 [A pinned topic never got its third replica](3884-pinned-topic-keeps-two-replicas.md)
- 3887 [A moved node's health advised `accept-loss`](3887-moved-node-advises-accepted-loss.md)
- 3888 [A restarted node answered `since_ms` with 409](3888-restarted-node-refuses-version.md)
- 3889 [A restored node warned that its marker keeps changing](3889-own-marker-taken-for-copy.md)
- 3910 [A leader that was catching up in other shards admitted too many sessions](3910-catching-up-leader-exceeds-share.md)
- 3912 [Large publishes are paced across connections](3912-flood-paced-per-connection.md)
- 3913 [A thawed gateway closed all its sockets at once](3913-thawed-gateway-closes-all-sockets.md)
- 3940 [Producers on site ports exhausted the minimum heap](3940-held-batches-exhaust-small-heap.md)
- 3941 [An abandoned change of settings replaced a newer one](3941-abandoned-change-behind-cut-link.md)
- 3942 [librdkafka's exactly-once producers hung after a kill](3942-librdkafka-offsets-hang.md)
- 3943 [Rack consumers kept a replica that had moved or was cut off](3943-rack-consumer-keeps-lost-replica.md)
- 3944 [Sarama stayed with a cut-off coordinator](3944-sarama-stays-on-cut-off-node.md)
- 3945 [librdkafka's admin client repeats an old leader epoch](3945-admin-client-repeats-old-epoch.md)
- 3946 [An abort after a lost AddPartitionsToTxn stopped its producer](3946-abort-without-transaction.md)
- 3948 [A slow link between sites made the leader refuse every forwarded batch](3948-slow-link-refuses-all-batches.md)
- 3949 [One site's late batches delayed the other sites' writes](3949-late-batch-delays-other-sites.md)
- 3980 [A full follower kept a snapshot beyond its log's end](3980-full-follower-lacks-snapshot-tail.md)
- 3981 [A full store could not collect a deleted stream](3981-full-store-refuses-claim.md)
- 3982 [One restart made the cluster accept an unmounted store](3982-restarted-node-claims-empty-store.md)
- 3983 [Restored copies evicted records whose objects were gone](3983-restored-copies-evict-only-records.md)
- 3990 [After an overtaking, a reconnect exceeded the QoS 2 window](3990-overtaking-exceeds-qos2-window.md)
- 3991 [A withheld QoS 0 command was reported as sent](3991-withheld-qos0-reported-as-sent.md)
- 3992 [A fenced gateway closed the CONNECT for which a session was kept](3992-retry-after-fenced-gateway.md)
- 3993 [A Mosquitto bridge lost a QoS 1 message that followed 20 QoS 2 messages](3993-bridge-drops-qos1-behind-qos2.md)
- 4000 [Behind a steady backlog, no transaction committed](4000-slow-link-never-commits.md)
- 4001 [A paused connection hid its close, so an abandoned request was repeated](4001-probe-hides-close.md)
- 4002 [A cut just after the barrier still delays an abandoned command](4002-cut-after-barrier.md)
- 4012 [Open: a restored stream aborts an acknowledged commit](4012-stream-restore-aborts-commit.md)
- 4020 [The redirect of rack consumers stalled KafkaJS, and is reverted](4020-rack-redirect-reverted.md)
- 4021 [A site port slowed light producers for the batches of other connections](4021-backpressure-starves-light-producer.md)
- 4030 [The objects of shards that a restore has lost](4030-objects-of-lost-shards.md)
