# The grid workload

The target grew to ten million devices of three classes, with 125,000 expiring commands a second. The generator had one class and one producer, and
took every missing command for a loss.

| Question | Choice | Rejected |
|---|---|---|
| Which command does an outcome describe? | Counts per device: delivered <= received <= delivered + unconfirmed, and one outcome per command. Delivered offsets must rise. | Correlation data changes the load. The deadline is ambiguous above 1,000 commands/s per device. Every offset takes 3.6 GB an hour. |
| When may a command be missing? | Once its deadline has passed, which the device checks at the next command. That also works for a broker without outcomes. | |
| Who gives up after 3 s? | Every device | With the default, a meter finds a silent gateway after 150 s. |
| Keep-alive | 120 s | At 60 s, 7.5 million meters would send a PINGREQ just before each reading. |

The response timeout was checked once a second, and any packet ended it. A QoS 2 device whose gateway froze after PUBREC therefore waited 123 s. It is now
checked every 200 ms, and runs while an exchange is open.

## A tenth on one machine

1,000,000 devices on 58 gateways and three storage nodes, with 32 vCPUs of which the generator took 13. One run each.

| Commit | Cores | GiB | Acknowledgment p50 / p99, ms | Command p50 / p99, ms |
|---|---|---|---|---|
| b928ab35 | 10.9 | 15.1 | 115 / 1,229 | 168 / 1,155 |
| 325726c8 | 11.3 | 16.7 | 53 / 578 | 78 / 545 |

In the second run the storage nodes took 3.9 cores, and a gateway 0.126 for 17,200 devices, 1,420 readings/s and 215 commands/s. Ten times that is 112 cores
and 167 GiB, against 70 and 160. These runs do not separate the cost of a device, a reading, a command, a shard and a node.

The storage nodes paused in G1 234 times in about a minute, for 45 ms on average and up to 540 ms. A commit took 28 ms on average, and its sync 4.6. With 108,000 devices on 4
saturated cores, scanning cards took twice as long as copying objects, and neither `MaxTenuringThreshold=1` nor cards of 128 bytes changed the pauses.

**Two further runs collapsed**, on bc49b3a5 with wills, one with G1 and one with generational Shenandoah, while the host withheld about 11% of the CPUs. By the end of
the warm-up no reading was acknowledged, 12,000 devices a second gave up their connections, and almost none connected again. G1 paused for 358 ms on average, mostly to copy objects.
It is not known whether the commits, the wills or the host caused that, and neither run recovered before its end. So the collectors were not compared.

## Ten million sessions

One run with three storage nodes on 32 vCPUs, 144,000 devices connected and 9,856,000 offline: creating them took 252 s, each node kept 7 to 8 GB of heap,
and all processes had 42 GiB resident. A leader's crash delayed a command by at most 213 ms, with a clean audit. While the sessions were created,
G1 paused for up to 442 ms, and the run counted 397 needless shard elections.

- **Sessions are not packed.** Three copies take about 22 GB, which is under 1 GB on each of 24 nodes. Memory is not the limit.
- **48 session shards stay.** Each holds 208,000 sessions, and by the estimate of 100 bytes a session its snapshot has 21 MB of the 1 GiB allowed. Every further shard costs each gateway a channel.
- **Snapshots are not streamed to files.** They are encoded in slices, but wait in memory for their commit, and are read whole.

## The fleet's cost against 0.1.0

900,000 devices had taken a quarter more CPU on 0a980aa than on 0.1.0. That did not reproduce with 36,000 devices on two gateways and 4 cores
(`fleet --devices 36000 --gateways 2 --devices-on-gateways --command-rate 80 --groups 1 --warmup 50 --duration 20`, alternating): 0.1.0 took 443 and 436 us per reading,
0a980aa 317 and 351, and b928ab35 416 and 378. The cause is **not found**; it needs the larger size.
