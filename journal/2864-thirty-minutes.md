# Thirty minutes with every feature on

**Question.** Does the audit stay clean when 2,000,000 devices run for 30 minutes with TLS, three sites, outcomes and an S3 store, through a leader's death with a reconnect storm, a follower that returns after 15 minutes,
scans of history, and a power loss? One machine holds neither the devices nor the data, and cannot lose power. The layout is that of [entry 2860](2860-where-the-time-goes.md), with two scanners and four small machines for MinIO: 286 cores.
These features have never run together at this size, so a run of four minutes comes first.

```sh
scripts/scale storm --workload fleet-json --sites 3 --tls-dir DIR --gateways 147 --simulators 126 --lost-gateways 21 --reconnect-window-ms 10000 \
    --scanners 2 --backlog 2100000 --kafka-defaults --consumer-sites 2 --topic-setting local.retention.ms=30000 \
    --ramp 20 --warmup 50 --duration 1800 --fault-delay 180 --outage 900
```

The storage nodes had `ONELOG_OBJECT_STORE_URL` set. The power loss came from outside the script: it dropped the unsynced writes of one site's three storage machines, whose nodes were started again 30 s later.
The short run, on 1e6432be, had a clean audit of 56 million readings.

## Result on a0cc6ad1: the promises held, and the gates did not

It is one run, with 12% steal time, on the 30 of 36 machines that lost the least in a short test. No machine was taken away. All five groups read all **368,000,000** readings in order, each of 3,680,385 commands arrived and had one outcome,
and all 285,221 displaced devices resumed their sessions. No storage node logged an error. The brokers took 23.3 cores and 99 GiB, and two scanners read 257 MB/s throughout.

| Period | The median second's p99, ms: acknowledgment, command, consumer | The worst second's | Remarks |
|---|---|---|---|
| Before any fault | 106, 119, 672 | 889, 1,319, 8,978 | |
| A storage node and 21 gateways are killed | | | Half of the machines had their devices back after 11 s, 90% after 12 s, and the last, with 47% steal, after 15 s. The window was 10 s. |
| That node is down, for 15 minutes | 136, 137, 1,065 | 1,262, 1,761, 12,124 | |
| It returns | 140, 154, 11,338 | 918, 1,020, 22,938 | In sync after 23 s, because the store has what it missed |
| A site's storage loses power | 208, 206, 702 | 1,098, 1,638, 2,933 | No device was disconnected. In sync 29 s after the restart. |
| The last six minutes | 133, 150, 19,136 | 790, 836, 39,584 | Two groups fell up to 41 s behind |
| The whole run, over all messages | 206, 342, 19,268 | | The longest wait of a command to a device that stayed connected was 2.1 s |

Of all seconds, 6% met the gate of acknowledgments, 73% that of commands and 40% that of consumers.

**Why the last were last.** The lagging groups share their site's three nodes with a third group and both scanners. Those nodes sent 140 to 190 MB/s, and one lost 2.7 of its 8 cores. The controller demoted a node 45 times.
I did not isolate whether the scans, the demotions or the slow machine cost the most.

The product changed in three commits after this run: the counts of records after a restore, and [three corner cases](2865-seeds-of-the-merged-code.md) of transactions and backups.
