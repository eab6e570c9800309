# History, catch-up and scans, measured

An otherwise idle machine of 32 AMD EPYC vCPUs ran all nodes and the generator, on **one disk**. Every audit that finished was clean. Runs are shorter than the method asks, and single unless stated.

## What a store costs

Three clusters ran side by side on 10 cores each, three times, with the cores rotated, on dbc640c6, which precedes [the cuts](2700-restore-one-cut.md). MinIO had two other cores.

```sh
scripts/benchmark dense --payload json --devices 18000 --rate 50000 --command-rate 500 --shards 12 --ramp 10 --warmup 40 --duration 34
```

| Store | µs per reading | Above no store |
|---|---|---|
| None | 62.5, 58.9, 61.0 | |
| A directory | 65.6, 63.6, 61.9 | 5%, 8%, 1% |
| MinIO | 66.4, 64.3, 64.0 | 6%, 9%, 5% |

Uploads take 2.0 µs, and the S3 client 0.7. The earlier 15% and 23% were from an overloaded host. All nine runs missed the gate for acknowledgments alike, with a p99 of 56 to 107 ms.

## Other figures of history

| Quantity | Measured | Command |
|---|---|---|
| One meter's 358 records among 15 million | 1.6, 1.6 and 1.9 s from the disks; 2.4, 1.2 and 1.5 s from MinIO | `scripts/benchmark-history` |
| An erased node, at 100,000/s, beside the previous row | In sync after 20 s, with 1.7 GB copied of 2.3 GB | `scripts/rebuild-benchmark store 65 dense --payload json --devices 18000 --rate 100000` |
| Replay beside 100,000/s, on bb8fabd3 | 1.8 GB/s, with a command p99.9 of 82 ms and the gates met | `scripts/benchmark dense --zipf-exponent 0 --payload json --preload 10 --scanners 4 --topic-setting local.retention.ms=0` |
| The pause of four cuts in that run, at an upload interval of 5 s | 11 ms on average, 16 ms at most | |

That replay fetched only 0.6 GB from the store, so caches or the disks served most of it. **Its share of the store's rate is still not measured.**

## A returning follower

```sh
scripts/scale follower --workload dense --zipf-exponent 0 --rate 200000 --gateways 4 --simulators 4 --backlog 10000000 --ramp 8 --warmup 20 --fault-delay 1 --duration 27
```

The follower is about 8 GB behind, on bb8fabd3. `dd` writes 1.5 GB/s and reads 2.0, and the load writes 0.38. If the disk divides its time, **the roofline of a copy is 640 MB/s**.

| Design | Read rate | In sync, with 5 s for its start | Command p99 / p99.9 |
|---|---|---|---|
| The defaults, while the host withheld 5% | Up to 430 MB/s, then about 145 | Not in 26 s | |
| `slow_commit_threshold` of 25 ms | 550 MB/s, then about 140 | Not in 26 s | |
| A floor of three times the live writes, as scans have | 550 MB/s throughout | 21 s: 61% of the roofline, and 86% at the plateau | 81 / 198 ms |
| `transfers_per_peer` of 12 | 550 MB/s throughout | 21 s, likewise | 79 / 322 ms |

An earlier run of the defaults, with Zipf rates and 12 GB, fell from 550 to 125 MB/s in the same way, and averaged 39% of its roofline.

**No default was changed.** The cause of the fall is not established: a looser latency limit does not remove it, and two unrelated changes each did, once. A higher floor also ignores
a congested link, which one machine cannot show. The next step is `onelog_storage_read_limit` per second, beside the size of each chunk.

The gate for acknowledgments says nothing here: its p99 was 160 to 300 ms before the follower returned. Zipf rates were a mistake, because the busiest device was then 7 s behind, probably for its 16 publishes in flight.

## A cold scan

| Run | Read | Commands |
|---|---|---|
| `scripts/scale scan` with the options above, but Zipf rates and `--backlog 15000000`, on dbc640c6 | 1,370 MB/s: 55% of the idle disk's rate, and 92% of what 570 MB/s of writes leave by the same model | p99.9 153 ms |
| `follower --scanners 4`, on bb8fabd3, while the host withheld 3% | 740 MB/s together. The follower was not in sync after 32 s. | p99 of 236 ms in the worst second |
