# The cost of light load on many shards

**Problem.** Three nodes with 500 shards per stream used 1.7 cores for 1,000 readings/s. Each row is one profiled run on four shared cores, with the compiler at about 0.13 cores:

```sh
scripts/benchmark dense --devices 1000 --rate 1000 --groups 1 --command-rate 20 --shards 500 --ramp 8 --warmup 30 --duration 15
```

| Build | Cores | Syncs/s | Wake-ups per reading | Appends and acknowledgments, share of samples |
|---|---|---|---|---|
| Before | 1.71 | 2,021 | 13.2 | 11% |
| Publishes are deferred at light load | 1.52 | 625 | 6.8 | 13% |
| One query confirms a loop's leaderships | 1.37 | 611 | 7.0 | 6%, with the queries |

**Wrong guess:** that the ticks of idle shards dominate. They were 9%. Most of the cost followed traffic, at a poor rate.

**Deferral.** Below 2,500 requests/s a node is not paced, so each reading had its own round and three syncs. A gateway's delay is a sixteenth of its devices' gap, which they can spare at any load.
So publishes now wait for the shared round whenever they are under 50 ms apart. That adds 5 ms on average. Kafka producers and sessions may wait for each commit, and are not deferred.

**Confirmation.** A Fetch confirms the leadership of each partition that is at its end, which took an append and an acknowledgment per follower. Now each follower loop counts how often one of its replicas has left an epoch,
and sends that count with its acknowledgments. If one `RoleQuery` returns the same count and incarnation, no replica has voted since, which is all that the append proved. Otherwise the append follows.
No clock is involved. Without the comparison, `ConfirmationTest.shouldNotConfirmThroughFollowerThatHasVoted` fails, and so does the focused scenario `deposed-leader` in 5 of 8 seeds.
300 seeds of `RandomFaultTest` did not, probably because its shards are never idle.

**Without a gain, and reverted.** Skipping four of five ticks of an idle follower left the ticks at 4.4%, because the test touches the same cold objects. Validating idle key indexes every 2 s saved 0.4%.

**What still follows the shards.** Ticks take about 0.1 cores for all replicas of this cluster. A Fetch visits each of its partitions twice, which is 15% here; only fetch sessions would avoid that.

## Cold replay

`dense --devices 100 --rate 100 --groups 0 --command-rate 0 --scanners 2 --preload 8`, one profiled run each, in us per MB of the replay path:

| Warm-up | 0a980aa | Direct buffers | And one `writev` per response |
|---|---|---|---|
| 10 s | 929 | 926 | |
| 25 s | 835 | | 723 |

The direct buffers alone had gained nothing, because each buffer and each header took its own send. With `writev`, sending fell from about 330 to 230 us per MB.
**That is 1.15 times the bytes per core, against a target of 2.** The send, the read and the checksum take 340 us together, and the target allows 420 for everything.
Lending the reader's buffer to the socket would save about 70, and keeping files open 35. Neither was built.
