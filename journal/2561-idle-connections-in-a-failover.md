# Idle connections in a failover

[Entry 2283](2283-order-in-a-failover.md) moved the attachment of idle connections off the critical path, but a new leader still attached all of them within 0.8 s,
and visited every session after 15 s. With ten million devices on 24 nodes that is 420,000 per crash, and 3.3 million for a site.

| Option | Verdict |
|---|---|
| Attach over 10 s | The same work, and the ownership epoch waits as long. |
| Log each connection's limits and position, so that the leader attaches by itself | It adds to every CONNECT, and a position changes with every command. |
| Trust the log while the gateway is in contact | A connection that ended during the failover is never told, and one that the gateway has forgotten never ends. |
| **Compare a digest, and attach on demand** | Chosen. A difference falls back to the former steps, for one gateway and shard. |

Every replica indexes its sessions by gateway, by the 16 s in which they expire, or as unsettled. That gives the digest, the sessions of a dead gateway, and the
next expiries without a scan. It takes two fields and an array element per session, and removes a tree node per offline session from the leader.

## Gain

`scripts/scale storm --workload grid --scale 0.05 --lost-gateways 0 --gateways 29 --simulators 28 --ramp 10 --warmup 28 --duration 10 --fault-delay 5`,
alternating on 32 vCPUs, with this change alone. About 167,000 connections move.

| Run | Longest command wait, ms | Producer's stall, ms | Steal time |
|---|---|---|---|
| Before | 1,490 | 541 | 12.4% |
| After | 644 | 391 | 5.1% |
| Before | 556 | 363 | 0.1% |
| After | 505 | 314 | 9.1% |

**The difference is within the noise**, and the target of 150 ms is missed. Most of the wait passes before the producer's first acknowledgment, so in the election
and the first writes. `FailoverCostTest` shows the work: one attach in two minutes instead of one per connection.

## What it costs

- A device's first command after a failover waits one more round trip to its gateway, however much later it comes.
- If the gateway of an unattached connection dies, the leader has no position, so a later command that expires is `unconfirmed` instead of `expired`.
- A takeover of an unattached connection whose session is not persistent waits up to 4 s for a frozen gateway, instead of 250 ms.
- A gateway still walks its own connections of the shard once. While a broadcast's queue exists, the leader checks each connected session for queued records, in slices.

The scenario `idle-connections` fails for all five seeds tried without the grace period of a continued channel, without the record of the continuation, and without `RequestAttach`.
