# A rolling upgrade and its rollback between two real builds

**Question.** Does a cluster at 100,000 readings/s move to a new build and back with a clean audit, within the gates for devices that stay connected, and with at most
one reconnect per restart of a device's gateway? It does.

`OLD` is 69f98f07 (cluster version 2) and `NEW` is 1b86bb87, whose generator ran. Both had their ahead-of-time cache. Three nodes and 36,000 devices shared one otherwise idle
32-vCPU AMD EPYC virtual machine, over loopback. Steal time was 0.1%.

```sh
scripts/benchmark dense --rate 100000 --checkout OLD --upgrade-to NEW --ramp 4 --warmup 60 --duration SECONDS \
    --kill-interval 3 --require-gates --retention-bytes 134217728
```

| | Run 1 | Run 2 | Run 3 | Gate |
|---|---|---|---|---|
| `--duration`, s | 310 | 183 | 181 | |
| Six restarts, s | 158 | 156 | 156 | |
| Audit | clean | clean | clean | |
| Disconnects, equal to the devices on stopping nodes | 103,024 | 102,549 | 102,807 | |
| Connected acknowledgment p99 / maximum, ms | 26.1 / 291 | 30.2 / 130 | 34.0 / 178 | 50 |
| Connected command p99 / maximum, ms | 23.4 / 311 | 27.8 / 168 | 34.0 / 264 | 200 |
| Publish-to-consumer p99, ms | 101 | 159 | 162 | 1,000 |
| Recovery p99 / maximum, ms | 1,016 / 1,131 | 1,016 / 6,488 | 1,016 / 1,114 | 10,000 |
| Acknowledgment p99, reconnecting devices included, ms | 35.8 | 56.1 | 68.1 | none |
| Command p99, reconnecting devices included, ms | 36.1 | 64.8 | 74.8 | none |
| Readings per CPU-second | 17,118 | 14,917 | 15,059 | |

Every session resumed. A device reconnects at a random time within 1 s, which accounts for the p99 of recovery.

**A wrong guess.** A restart was expected to take about 50 s, and took 23 to 24 s: 5 to 7 s to stop, 4 to 5 s to start and catch up, and 11 to 13 s to regain the leaderships.
Half of run 1 therefore had no restart, which lowers its percentiles. Runs 2 and 3 end about 25 s after the last restart, and are the ones to quote.

**Not explained.** In run 2, the longest stall of a reconnecting device was 5.8 s, against 1.1 s in the other runs. The nodes' logs were not kept.

**Not covered.** The upgrade is never finalized, so the cluster stays at version 2. It has no event streams, and command outcomes are not audited.
