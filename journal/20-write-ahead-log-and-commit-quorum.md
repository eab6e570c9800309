# A shared write-ahead log against direct syncs, and a commit quorum of 2 against all

Both defaults were chosen by reasoning. This entry measures their rivals. Both defaults stay.

## Write-ahead log against syncing segments directly

The write-ahead log (WAL) writes each byte twice. The rival writes it once, but needs a write and a sync per changed shard
in each group commit.

`DirectSyncStore` is the rival's write path in its best case: a thread per shard, independent commits, `O_DIRECT`, segments
that are open, preallocated and recycled, and no index, manifest or tail cache. It has no reads and no recovery.
`CommitDesignBenchmark` drives it and the real store with the same load: entries of 1-4 KiB, spread unevenly over 48 shards,
and a group commit every 2 ms. 50 MB/s is about what a node stores at 100,000 readings/s.

The throttled disk is a **model** in front of the real disk: 3,000 writes/s, 250 MB/s and 1 ms of latency, as a cloud volume
has. Each cell lists three runs of 3 s; the 50 MB/s runs alternated. The 32-vCPU machine had a load average of 29-49, and
other programs used its disk.

| disk, offered load | design | accepted, MB/s | p50, ms | p99, ms | cores |
|---|---|---|---|---|---|
| local, 50 MB/s | WAL | 51 | 0.8, 0.9, 0.8 | 166, 9.2, 4.4 | 0.36, 0.30, 0.35 |
| | direct | 51 | 1.5, 1.5, 1.2 | 12.8, 13.8, 6.9 | 1.43, 1.33, 1.56 |
| throttled, 50 MB/s | WAL | 51 | 7.5, 4.9, 6.4 | 28, 22, 92 | 0.37, 0.38, 0.42 |
| | direct | 51 | 19.0, 19.0, 18.8 | 41, 31, 27 | 0.77, 0.75, 0.94 |
| throttled, 200 MB/s | WAL | 106, 107, 111 | 43, 48, 39 | 113, 120, 96 | 0.34, 0.40, 0.38 |
| | direct | 201 | 37, 37, 38 | 51, 51, 51 | 0.63, 0.73, 0.70 |

**The WAL stays.** At the main job's rate it takes a quarter of the CPU on the local disk, which saves a core per node, and
has a third of the median latency on the slow one. The rival's cost grows with the number of busy shards, and a default node
has up to 192, not 48.

We expected the rival to collapse on the slow disk, and it did not: its batches grow until 48 writes fit the limit. It wins
outright once the load exceeds half of the disk's bandwidth, by the expected factor of two. Its p99 was also steadier. We did
not find the cause of the WAL's two outliers. So a WAL node needs a disk with well over twice its ingest rate.

```sh
mvn -q -Dquick -pl cli -am package
# an empty directory, wal or direct, local or throttled, shards, MB/s
java @bin/jvm.options -XX:+UseParallelGC -Xmx1g -cp 'storage/target/test-classes:cli/target/lib/*' \
  io.onelog.storage.disk.CommitDesignBenchmark "$(mktemp -d)" direct throttled 48 50
```

## Commit on any 2 of the in-sync replicas against all of them

`cluster.commit_quorum` selects either. The test machine's kernel has no `netem`, and its three nodes share one disk, so these
are **simulated** times: the production classes with default intervals, in the seeded simulator, where computation is free.
Three combined nodes with 12 shards take 5,000 readings/s from 100 devices of uneven rates, 20% of them at QoS 2. A disk
operation takes 0.6 ms, and 20 ms on the slow disk. Every delay is uniform between 0.5 and 1.5 times its mean. The round trip
applies to the devices' links too.

Acknowledgment latency in ms, as the range over three seeds:

| round trip | disks | quorum 2, p50 | p99 | all, p50 | p99 |
|---|---|---|---|---|---|
| 0.1 ms | equal | 2.5-2.6 | 4.0-4.1 | 2.7 | 4.2-4.3 |
| 2 ms | equal | 7.3-8.0 | 10.2-10.4 | 7.9-8.5 | 10.8-10.9 |
| 0.1 ms | one slow | 2.6-2.7 | 4.2-4.3 | 31-34 | 59-71 |
| 2 ms | one slow | 7.7-8.4 | 10.6-10.8 | 36-38 | 63-73 |

**The quorum stays 2.** With equal disks it gains only about 5%. One slow disk costs it almost nothing, even on the shards that
the slow node leads, while "all" misses the 50 ms gate: the slow replica never lags by the 3 s that would remove it from the
in-sync set. The price is that an acknowledged message may be on only two disks for a moment, and that an election needs two of
the three replicas' log ends instead of one. Set 3 where the loss of two disks at once matters more than latency.

```sh
mvn -q -Dquick -pl simulation -am package
java @bin/jvm.options -cp 'simulation/target/test-classes:simulation/target/classes:simulation/target/lib/*' \
  io.onelog.simulation.CommitQuorumBenchmark 2>&1 | grep ^Condition
```
