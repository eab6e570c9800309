# Measurements of other devices beside a disruptive client

Each cell is the command p99 of ordinary devices in one run, while a [disruptive client](../docs/reference/benchmarking.md#a-disruptive-client) ran
at that scale. The target is 200 ms. No node exited, there was no election, and every audit was clean. Three nodes and the generator
shared one 8-vCPU virtual machine, with up to 10% steal time. The build lies between 0.1.0 and dc5d4cc, and had no shard loops.
[Journal entry 47](47-flood-pacing.md) names its commits, and has repeated runs.

```sh
JAVA_OPTS=-Xmx2g scripts/benchmark dense --rate 5000 --devices 2000 --warmup 30 \
  --duration SECONDS --interference NAME --interference-scale SCALE
```

| Name | Seconds | Scale 1 | Scale 10 | The client's outcome |
|---|---|---|---|---|
| `new-sessions` | 160 and 660 | 97 ms | 61 ms | 314,000 sessions served at scale 1. At scale 10, 1,132,000 served and 2,068,000 refused. |
| `new-groups` | 60 | 33 ms | 110 ms | About 725 groups served, the others refused |
| `new-streams` | 25 | 173 ms | **420 ms** | 4,700 streams served at scale 1. At scale 10, 800 served and the others refused. |
| `large-record` | 110 | 24 ms | 55 ms | Served |
| `broadcast` | 40 | 58 ms | 76 ms | Served; 20,000 and 14,000 sessions resumed in that time |
| `stream-changes` | 30 | 46 ms | 42 ms | Served |
| `user-properties` | 25 | 30 ms | 140 ms | Refused |
| `record-headers` | 25 | 24 ms | 22 ms | Refused |
| `request-elements` | 25 | 36 ms | 32 ms | Served |
| `compressed-batches` | 25 | 74 ms | 36 ms | Served, or at scale 10 also `REQUEST_TIMED_OUT` |
| `packet-flood` | 25 | 23 ms | 72 ms | Served |
| `byte-flood` | 25 | 35 ms | 87 ms | Served |
| `retained-topics` | 25 | 106 ms | 169 ms | About 5,300 messages served, the others refused |
| `retained-device` | 25 | 41 ms | 59 ms | About 237 messages per device served, the others refused |

These cases miss the target:

- Creating and deleting 8,000 shards within ten seconds delays commands by up to 600 ms.
- `retained-topics` at scale 10 reached 230 ms in one of six runs.
- On a later build before dc5d4cc, with shard loops, `large-record` at scale 10 gave 86, 94 and 212 ms, and made only about 1,440 of its 2,000 deliveries within the run.
  The client of `compressed-batches` at scale 10 timed out without an answer.
- Without `-Xmx` the heap grows on demand, and `large-record` at scale 10 gave 508 ms.
- A hundred clients that publish 1 MiB messages without pause (`byte-flood` at scale 100) raise the p99 to 1.1 s.
