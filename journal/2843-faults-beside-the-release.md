# Faults beside the release

    scripts/benchmark-failover FAULT 3 dense --devices 4000 --rate 20000 --groups 2 --ramp 4 --warmup 10 --checkout BUILD

Each cluster and its generator had eight of 32 AMD EPYC vCPUs, at a tenth of the targets' rate and without the ahead-of-time cache. The builds alternated, every audit was clean, and steal time was at most 1.6%.
The figures are the longest wait of a command in each run, with the worst in bold.

| Fault | 0a980aa, ms | 5643c1ac, ms | Seconds outside the gates |
|---|---|---|---|
| `kill-leader` | **1,035**, 772, 617 | 805, **1,008**, 898 | |
| `freeze-leader` | 1,868, 1,947, **2,072** | 1,956, 1,882, **2,061** | Until second 3 on both |
| `kill-two` | **12,730**, 12,610, 12,356, until a node returns | 2,022, 1,903, **2,618** | |
| `slow-cpu`, for 10 s | 236, 246, **265** | 681, 904, **1,061** | Commands: until second 8 to 10, and now 3 to 4. Acknowledgments: all 10, and now 6 to 9. |

- **A crash or a freeze is no faster than on the release.** After 10 s of warm-up on eight cores, little code is compiled, and that outweighs the round trip that [entry 2842](2842-timeline-of-a-failover.md) removed.
- **A demotion ends the slowness, but its handover is the longest wait.** The slow node must finish each of the handover's steps, and is stopped half of the time. Acknowledgments miss their gate for longer than 5 s.

That machine lacked `nft`, so the network faults ran only on six vCPUs of a busy host, once each, at 5,000 readings/s on commit 44adb81c. Those audits were clean too.

| Fault | Longest wait of a command, ms | Commands within their gate after |
|---|---|---|
| `silent-site` | 1,257; 4,930 in that site | 6 s |
| `cut-link` | 2,732 on the cut gateway; 7,012 on 0a980aa, at 3,000 readings/s | 4 s; 8 s |
| `packet-loss` | 743 | 4 s |
| `packet-delay` | 1,763 | 4 s |
| `kill-follower` | 229 | |
