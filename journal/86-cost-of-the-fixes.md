# What the fixes cost the main job

`scripts/benchmark dense --ramp 10 --warmup 25 --duration 25` (100,000 readings/s) ran three times on each commit, alternately, on 32 vCPUs.
Every audit was clean. Commit 08608218 has most of the fixes, but not those that reviews by models led to afterwards.

| Commit | us per reading | Acknowledgment p99, ms | Steal |
|---|---|---|---|
| dc5d4cc | 58.3, 64.1, 68.6 | 498, 36, 175 | 24%, 15%, 38% |
| 08608218 | 66.6, 65.6, 54.2 | 8,913, 36, 26 | 43%, 17%, 0% |
| dc5d4cc | 53.0, 51.1, 48.9 | 24, 24, 23 | 2%, 2%, 0% |
| c760eb26 | 59.8, 52.5, 49.1 | 35, 24, 23 | 10%, 1%, 0% |
| dc5d4cc | 62.7, 64.0, 45.2 | 14,549, 317, 24 | 52%, 35%, 0% |
| d7487775 | 46.8, 61.1, 46.4 | 24, 274, 23 | 0%, 27%, 0% |

Each pair of rows is one comparison. The medians differ by 2% and 3%, which is within the noise. During the first, the host was too busy to compare latencies.
In the third, only the runs without steal are comparable: d7487775, which lacks one fix of 0.2.0, used about 3% more CPU time than the one such run of dc5d4cc.
