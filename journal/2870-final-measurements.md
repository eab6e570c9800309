# Cluster version 4 beside the release

**Question.** What does a0cc6ad1, the commit that fixed the formats of cluster version 4, gain over the release 0a980aa?

The builds ran alternately under the generator of a0cc6ad1, in its `poll` mode, each with its ahead-of-time cache. Nodes and generator shared one otherwise idle 32-vCPU AMD EPYC virtual machine, over loopback.
The `epoll` mode, the peers and 6708dc7 were not run.

## `dense` at 100,000/s

```sh
scripts/benchmark dense --checkout BUILD --rate 100000 --ramp 15 --warmup 60 --duration 60 --retention-bytes 134217728
```

| | 0a980aa, runs 1 to 3 | a0cc6ad1, runs 1 to 3 |
|---|---|---|
| Audit and gates | clean, met | clean, met |
| Readings per CPU-second | 22,720, 23,431, **22,342** | 22,028, 21,939, **21,781** |
| Ratio to the preceding run of 0a980aa | | 0.97, **0.94**, 0.97 |
| us per reading | 44.0, 42.7, **44.8** | 45.4, 45.6, **45.9** |
| of which `gateway` threads | 24.2, 23.4, 24.7 | 24.2, 24.2, not kept |
| of which `main` threads | 14.6, 14.2, 14.9 | 15.6, 15.7, not kept |
| Acknowledgment p99, ms | **22.0**, 21.8, 21.9 | 22.0, 21.9, **22.1** |
| Command p99, ms | **15.3**, 14.8, 15.0 | 15.7, 15.6, **16.4** |
| Publish-to-consumer p99, ms | **85.5**, 85.0, 85.0 | 86.0, 85.5, **86.5** |
| Steal time | 0.2%, 0.0%, 0.0% | 0.0%, 0.0%, 0.0% |

The worst run is in bold. **T1 and T3 are missed, and the main path is slightly slower than the release's.** The median has 3% fewer readings per CPU-second and a command p99 that is 0.7 ms higher, and neither pair of ranges overlaps.
Most of the added CPU time is in the `main` threads, as in [entry 2411](2411-cost-of-the-redesigns.md).

## Kills, pauses and clock steps

One run, on a0cc6ad1 only, with 1.3% steal time:

```sh
scripts/benchmark dense --rate 100000 --sequence all --duration 180 --retention-bytes 134217728
```

The audit was clean: all 18,999,919 readings and 380,023 commands were acknowledged, and all 48,154 disconnects ended in a resumed session.
The latency gates were missed, with a p99 of 8.8 s for acknowledgments, 7.5 s for commands and 8.8 s for consumers. The longest stall was 11.2 s on the node that was paused for 10 s.
On the other two it was 1.2 s for a reading and 1.6 s for a command.

## Faults at full load

```sh
scripts/benchmark-failover FAULT 7 dense --rate 200000 --ramp 5 --warmup 14 --checkout BUILD
scripts/benchmark-failover silent-site 6 dense --rate 100000 --ramp 5 --warmup 14 --checkout BUILD
```

All 35 audits were clean. **The warm-up took 14 s instead of 60 s**, and each measurement 4 to 20 s. `silent-site` ran only at 100,000/s, with default Kafka clients, an outage of 10 s and no delay between sites.
Cells list runs 1 to 3. Times are in milliseconds, with the worst in bold. "Stall" is that of devices on other nodes.

| Fault | Build | Longest wait of a command | The same on the affected gateways | Stall | Stall of producers | Steal time, % |
|---|---|---|---|---|---|---|
| `kill-leader` | 0a980aa | **431**, 296, 280 | | **358**, 289, 204 | **262**, 239, 193 | 8.8, 0.9, 0.1 |
| | a0cc6ad1 | 210, 247, **256** | | **270**, 248, 244 | 152, **196**, 193 | 0.2, 0.2, 2.5 |
| `kill-follower` | 0a980aa | **65**, 63, 56 | | 109, **118**, 77 | 37, **51**, 45 | 2.8, 1.9, 0.3 |
| | a0cc6ad1 | **55**, 49, 49 | | 65, **88**, 79 | 40, **41**, 32 | 0.5, 0.5, 0.2 |
| `freeze-leader` | 0a980aa | **1,719**, 1,590, 1,581 | | **1,174**, 1,096, 1,039 | **1,580**, 1,559, 1,535 | 3.7, 0.8, 0.1 |
| | a0cc6ad1 | 1,607, **1,639**, 1,616 | | 1,027, **1,165**, 1,010 | 1,553, 1,550, **1,555** | 0.2, 0.1, 0.2 |
| `silent-site` | 0a980aa | **14,476**, 14,417, 14,284 | **14,472**, 14,357, 14,256 | 1,188, **1,202**, 1,199 | **14,451**, 14,330, 14,247 | 0.1, 0.0, 0.0 |
| | a0cc6ad1 | 1,054, **1,192**, 1,147 | 4,442, **4,557**, 4,369 | 1,042, **1,189**, 1,079 | 983, **1,164**, 1,056 | 0.0, 0.0, 0.0 |
| `cut-link` | 0a980aa | 378, 352, **455** | 6,689, 6,561, **6,869** | **481**, 427, 322 | 239, 264, **338** | 0.4, 0.2, 1.1 |
| | a0cc6ad1 | **406**, 288, 319 | **2,907**, 2,782, 2,592 | **400**, 254, 269 | **354**, 192, 222 | 0.2, 0.7, 0.1 |
| `slow-cpu` | a0cc6ad1 | 461, 403, **605** | | 416, 235, **436** | 354, 343, **546** | 1.3, 0.4, 0.1 |
| `kill-two`, two runs | a0cc6ad1 | **1,600**, 1,557 | | **3,242**, 2,621 | 1,518, **1,550** | 1.1, 0.2 |

| Seconds outside a gate during the fault | Build | Acknowledgments | The last ends at second | Commands | The last ends at second |
|---|---|---|---|---|---|
| `freeze-leader`, of 4 | 0a980aa | 2, 3, 2 | 3, 4, 3 | 1, 1, 1 | 2, 2, 2 |
| | a0cc6ad1 | 3, 2, 3 | 4, 3, 4 | 1, 1, 1 | 2, 2, 2 |
| `silent-site`, of 10 | 0a980aa | 3, 3, 4 | 5, 5, 6 | 2, 3, 3 | 5, 5, 5 |
| | a0cc6ad1 | 3, 4, 3 | 5, 6, 5 | 3, 3, 3 | 5, 5, 5 |
| `cut-link`, of 10 | 0a980aa | 2, 10, 7 | 8, 10, 10 | 1, 1, 2 | 7, 7, 8 |
| | a0cc6ad1 | 9, 8, 7 | 10, 10, 10 | 2, 1, 1 | 4, 3, 3 |
| `slow-cpu`, of 10 | a0cc6ad1 | 6, 3, 3 | 10, 3, 3 | 2, 1, 3 | 3, 3, 3 |
| `kill-two`, of 3 | a0cc6ad1 | 3, 2 | 3, 2 | 1, 1 | 1, 1 |

The release's commands that waited 14 s in `silent-site` arrived after the outage, so the second table does not count them.

- **The clear gains are a silent site and a cut link.** In the other sites a command waits a twelfth as long, and on the cut gateway 0.4 times as long.
- **A crash gains little.** Commands waited less in each pair, but in the pair where the release had the least steal time the difference is 24 ms, and the devices' stalls overlap.
- **A freeze is unchanged.**
- **With a cut link, acknowledgments stay outside their gate** for 7 to 9 of the 10 s. The cause was not examined.

The release ran every fault that it was given. For lack of time, it did not run `slow-cpu` or `kill-two`, which [entry 2843](2843-faults-beside-the-release.md) compares at 20,000/s.
Neither build ran `freeze-follower`, `kill-controller`, `partition-leader`, `packet-loss`, `packet-delay`, `freeze-all` or the reconnect storm.
