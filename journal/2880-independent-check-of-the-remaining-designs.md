# An independent check of the remaining designs

The tester is a model that wrote none of this code. It covers the designs that [entry 2220](2220-independent-check-of-the-fixes.md) had not tried, and the later fixes.
All runs used real processes on one saturated machine, so no latency was judged. Faults were kills, pauses of up to 5 s, graceful stops and erased disks, and in some runs a kill of all nodes.
There were no network faults. The builds range from 1480d67b to 5643c1ac.

## The find

A foreign `.index` file on one node made a consumer skip 412 of 800 records, without an error. The same random damage also stopped a node at its replay, and stalled a compacted shard, once each.
[Entry 2725](2725-misdirected-index.md) has the fix. The script and two random runs with foreign index files pass with it.

## What held

| Subject | Requirement | Size |
|---|---|---|
| Retained scans, with retention, and in three of four runs splits and stream creations | Each topic as of the SUBSCRIBE, then every later version once | 790 scans, 153 of them across a fault; 319,264 deliveries; 47 faults |
| Elapsed time | Message expiry, its remaining seconds, will delay and retention are right within 3 s | 16 steps of one to three clocks, 15 faults; 1,259 messages delivered, 1,090 expired; 682 wills |
| A topic that is created again, also with another partition count | Java groups of both protocols and librdkafka groups skip nothing; no QoS 2 message repeats | 108 deletions, 24 faults; 11,016 records, 33,012 QoS 2 messages |
| 60 producers with 4 active slots per shard | A retry gets its offset, or `DUPLICATE_SEQUENCE_NUMBER` where retention applies | 38,199 records, 12,866 retries, 25 faults |
| Misdirected, shifted, zeroed, truncated and deleted segments, with entries embedded in payloads | Exact records; an accepted loss takes one entry | 288 damaged files in 4 runs |
| Declared identity | No second cluster without volumes or after a mistaken `init`; a copy is refused; a restored copy waits; `start-without`; `set-address` without a controller; a third replica | One sequence, 240 records |
| Control characters, a copied `mqtt.topic`, tail tokens, a deleted group's count | As documented | 9 characters; 129 tails with 193 tokens through 10 faults |
| Splits, stream creations and moved leaders, with TLS between nodes | Each key once and in order for three subscribers, a group and the log; a bystander gateway's devices stay connected | 12 splits, 16 creations, 552 requested moves, 33 faults; 188,369 messages |
| Session expiry | Never early; a will exactly if the session ends | 6,220 sessions, 24 faults |
| A restore from the store | A chain of dependent writes is a prefix; no offset or acknowledgment is ahead of its output; a transactional job stays exactly once | 3 restores, 14,611 inputs, 4,205 commands |
| Node keys | Four nodes beyond their key's privilege exit with 2; a gateway refuses no valid password and accepts no replaced one | 335 logins, 9 faults |

The miss of a retained scan in [entry 2403](2403-open-leads.md) did not recur. The checkers caught a planted error, except that none was planted for segments, identity and node keys.

## The reproductions

Each of the 121 ordinary ones passed, 111 of them at the first attempt. Of the others, three met errors of the runner, one was stale, and six passed unchanged when repeated on a later build.
Five of those six had failed their set-up, and `delivery-subscribe-stalls-cluster` had elections at a load average of 140. 47 cases were repeated on b0024fc3, and passed.

| Script | Change |
|---|---|
| 55 that write their own configuration, and the stress scripts' harness | They run `cluster init`. |
| `history-will-of-refused-connect` | The replacement of entry 2220, rebuilt |
| `followup-revoke-keeps-due-will` | Its shard regained a quorum within 5 s by [self-repair](2261-self-repair.md), so the wills rightly preceded the revocation. Racks now prevent that, balancing is off, and the event streams avoid the killed nodes. The verdict is unchanged. No second model has read this change. |

The two scale cases passed, the backlog with 18,000 devices. All ten stress scripts had a clean audit, at reduced sizes. The five with gray failures missed their latency gates, the one that injects no fault included.

## Wrong guesses

- Groups seemed to skip the first records of a recreated topic in three runs. The client's log showed a position beyond those records: the batch call `consume()` of librdkafka 2.0.2 had dropped them at a rebalance.
  With `poll()`, 69 deletions were clean. This was not compared with Kafka.
- An accepted loss took four records. They were one entry.

## Not checked

Rolling upgrades, sites, reboots that reset the monotonic clock, a restore together with a split, `restore --latest`, and stale producers at a split.
