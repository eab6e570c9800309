# An independent check of features in combination

The tester is a model that wrote none of this code. It recorded what clients sent and received on real processes, and checked each record with its own checker.
All runs shared one saturated machine, so no latency was judged. Each scenario ran on 575f99a2 and again on a0cc6ad1. That of restores ran once more on 9ef7c227.

## The find

A librdkafka 2.0.2 consumer on a site port that had been [sent to the leader](2861-lagging-consumers-read-from-leaders.md) got nothing for 291 s after that leader handed its shard over. No record was lost.
The same happened when the site's replica rejoined the in-sync set, and in one of three runs when the leader was killed.

That client leaves a preferred replica only when Metadata names another leader, or after five minutes. A site port names a stand-in, which a change of leader does not change, so the client repeated a refused Fetch.
The Java client and librdkafka 2.14.1 return at the first refusal. Since 7ac919c0 only Fetch version 13 or later is redirected, and the same scripts pass. So librdkafka 2.0.2 always reads through its site's nodes.

## What held

| Scenario | Requirement | Size |
|---|---|---|
| Three sites, TLS, six storage nodes, and three gateways that write through relays. The busiest relay or its whole site is killed, stopped or frozen; a site is cut off for 8 or 20 s; a relay's disk is erased. | QoS 2 once, and QoS 1 repeated only after its device's resend; each device's order; a live reader equals the final log; one outcome per command, consistent with what the device got; presence alternates and has every CONNACK; other gateways' devices stay connected | 3 runs, 21 faults, 300 or 600 devices; 187,614 readings, 20,943 outcomes, 12,494 presence events |
| A local retention of 2 s, splits, and a transactional job that bills readings, sends commands and aborts some transactions. All disks are lost twice, each time followed by `onelog restore` and ordinary use. | Everything before the reported time is restored; each reading is billed once; an offline session gets exactly the log, in each key's order; a live session skips nothing; one outcome per committed command, and none for an aborted one | 5 runs, 10 restores; 68,117 readings, 6,973 commands. In three restores an unavailable shard had kept the instant 31 to 43 s old, from before two splits of the readings. |
| A rolling upgrade from e9580596 with an object store. A voter dies while the builds are mixed, and is repaired. Then a rollback, an erased disk, a second upgrade, `finalize` and a kill. | Those of the first row; `finalize` is refused while a node is dead; the old build reads what the new one wrote | 4 runs, three with TLS; 111,153 readings, 38,171 outcomes |
| Lagging `read_committed` groups on a site port, while each of the site's two nodes fails and returns, and a leader is killed | Every partition advances; each committed record once and in order, and no aborted one | Java with both group protocols: 2 runs, 1,605,960 records each. librdkafka 2.0.2 after the fix: 1 run, 766,560 records. |

The relays' counters showed that they carried writes before each fault. Sockets' byte counts showed, in the second run, that Java consumers went to the leaders and returned to their site.
The checkers caught planted errors: a dropped, repeated or swapped reading, a dropped or repeated outcome, and a dropped presence event, result, command or delivery.

**A wrong check.** The first upgrade run required librdkafka to report the end of each partition on the old build, and failed. Under continuous writes that report may never come:
two later runs also lacked it in one partition, although they had read beyond the live reader's earlier position. The check now compares with that position. No second model has read this change.

## Not checked

- Default tuning of relays and uploads. The runs used `relay.min_batches_per_round = 1`, and upload intervals of 2 to 10 s.
- Delay between sites, cuts of one link or one direction, and power losses that drop unsynced writes
- S3, `onelog restore --latest`, a restore onto another number of nodes, and a restore after an upgrade
- Authentication, wills, shared subscriptions and stock MQTT clients in these combinations
- librdkafka between 2.0.2 and 2.14.1. Version 2.14.1 ran only the handover.
- A redirected consumer whose leader goes silent

One restore run logged two backups that failed with `NoSuchFileException` in the directory store, as warnings that announce a retry. Its checks passed, and the cause was not sought.
