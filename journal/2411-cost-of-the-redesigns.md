# The cost of the redesigns

**Question.** What do the changes from 0a980aa to 96079fb8 cost on the main path? The median is 6% fewer readings per CPU-second, and the worst run has 11% fewer than the worst of 0a980aa.
96079fb8 also has site support, repair and the event streams on, at their defaults, so these runs do not give the cost of any single change.

The builds ran alternately under the generator of 96079fb8, in its `poll` mode, each with its ahead-of-time cache. Three nodes and 36,000 devices shared one otherwise idle
32-vCPU AMD EPYC virtual machine, over loopback. Steal time was 0.0%. **For lack of time, warm-up and measurement took 40 s each instead of 60 s.** The compiler still used 1.2 to 1.3 us per reading in both builds.

```sh
scripts/benchmark dense --checkout BUILD --rate 100000 --warmup 40 --duration 40 --retention-bytes 134217728
```

| | 0a980aa, runs 1 to 3 | 96079fb8, runs 1 to 3 |
|---|---|---|
| Audit and gates | clean, met | clean, met |
| Readings per CPU-second | 21,309, 22,181, 21,611 | 20,362, 21,166, 19,036 |
| us per reading | 46.9, 45.1, 46.3 | 49.1, 47.2, 52.5 |
| Acknowledgment p99, ms | 22.4, 22.0, 22.1 | 22.8, 22.4, 22.4 |
| Command p99, ms | 15.6, 15.3, 16.1 | 16.8, 16.3, 16.1 |
| Publish-to-consumer p99, ms | 86.0, 85.0, 85.5 | 86.0, 86.0, 86.5 |

The details were not kept for run 1 of 96079fb8:

| | 0a980aa, range | 96079fb8, run 2 | 96079fb8, run 3 |
|---|---|---|---|
| `gateway` threads, us per reading | 24.6-25.8 | 24.5 | 26.0 |
| `main` threads, us per reading | 14.6-15.2 | 16.5 | 19.8 |
| `key-index` threads, us per reading | | 0.27 | 0.29 |
| Wake-ups of `main` per reading | 0.059-0.061 | 0.060 | 0.091 |
| Log entries/s | 8,751-8,826 | 9,678 | 9,694 |
| Write-ahead log syncs/s | 1,865-1,879 | 1,903 | 2,163 |
| Command outcome p99, ms | | 95.7 | 95.7 |

Most of the added time is in the `main` threads, and the shards append 10% more entries. In run 3, `main` had 50% more wake-ups than in run 2, for the same entries; the cause is unknown.
A comparison of `--events on` with `--events off` would separate the share of the event streams.

## Faults under the same load

One run on 96079fb8 killed each node, paused nodes for 0.7 and 10 s, and stepped clocks by 6 hours and by 40 days:

```sh
scripts/benchmark dense --rate 100000 --sequence all --duration 180 --retention-bytes 134217728
```

The audit was clean: 18,999,893 readings, and 379,835 commands with one outcome each. All 48,136 disconnects ended in a resumed session.
The latency gates were missed, with a p99 of 7.9 s for acknowledgments, 7.3 s for commands and 8.0 s for consumers. The longest stall was 12.1 s for the devices of node 2,
which was paused for 10 s, and 1.7 s for all others.
