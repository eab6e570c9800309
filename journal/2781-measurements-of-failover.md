# Measurements of failover and restart

A record of earlier builds. [Performance](../docs/reference/performance.md) has the latest figures.

A **stall** is the longest time that a device on another node, or a partition of the Kafka producer,
had a message due and got no acknowledgment. [The journal](14-failover.md) shows where the time goes.

```sh
scripts/benchmark dense --devices 9000 --devices-per-worker 2250 --rate 20000 --warmup 16 --duration 3 \
    --fault-delay 0 --fault-duration 2 --fault kill --fault-target leader
```

| Option | Values |
|---|---|
| `--fault` | `kill` (SIGKILL), `freeze` (SIGSTOP), `stop` (SIGTERM), `restart` (kill, then start), `none`, or one of the next table |
| `--fault-target` | `follower` (leads nothing), `leader` (leads a third of the shards), `controller` (also leads the controller), `all` |
| `--fault-duration` | Seconds until the fault ends, a killed node starts, or the second node is killed |

| `--fault` | Effect | Use with |
|---|---|---|
| `partition` | The target reaches no other node. Its clients stay connected. | |
| `silent-site` | The target's site reaches no other site, Kafka client or device. | `--sites 3 --gateways 3 --response-timeout 3` |
| `slow-cpu` | The target is stopped for 150 of every 300 ms. | `--gateways 2 --devices-on-gateways` |
| `packet-loss` | The target's connections lose 5% of their packets, in each direction. | the same |
| `packet-delay` | The target's connections have a round trip of 200 ms. | the same |
| `cut-link` | The last gateway cannot reach the target. | the same |
| `kill-two` | The last two storage nodes are killed. The second one returns when the load ends. | `--nodes 5` |

The last three lines of the output give:

1. the seconds in which a gate was missed, during the fault and after it;
2. the longest wait of a command, separately for the devices that were on an affected node when it was due;
3. the stalls, and the **needless elections**: those of shards that the target did not lead, and controller terms that the fault did not require.

For sites and network faults, the command creates a network namespace. It needs `unshare`, `setpriv`, `ip`, `nft` and `iptables`,
and either root or subordinate ids (`unshare --map-auto`). `--checkout` applies the same fault to another release.

## At full load

```sh
scripts/benchmark dense --rate 200000 --ramp 5 --warmup 14 --duration 3 --fault-delay 0 --fault kill --gateways 7 --devices-on-gateways
```

One otherwise idle 32-vCPU AMD EPYC virtual machine runs 36,000 devices at 200,000 readings/s, with the ahead-of-time cache. Each row is one run with a clean audit.
The target of 150 ms is **missed**. [The journal](2283-order-in-a-failover.md) has the timeline.

| `kill leader` | Devices' stall | Producer's stall | Longest wait of a command |
|---|---|---|---|
| Separate gateways | 262 ms | 205 ms | 261 ms |
| Devices on the three storage nodes (without the last two options) | 375 ms | 308 ms | 720 ms; 1,193 ms for the killed node's devices |

These single runs had separate gateways, no cache, and a host that withheld 0.4 to 1.5 vCPUs. Their audits were clean.

| Fault | Devices' stall | Longest wait of a command | Target |
|---|---|---|---|
| `kill follower` | 219 ms | 109 ms | 100 ms: missed |
| `freeze leader` | 1,228 ms | 2,235 ms | 1 s: missed; 3 s for dispatch: met |
| `silent-site` for 10 s at 100,000 readings/s, with `--sites 3 --gateways 6 --response-timeout 3 --kafka-defaults` | 1,257 ms | 1,272 ms; 5,221 ms for that site's devices | 2 s and 8 s: met. After the return, one second of 21 missed a gate, with 111 ms. |

## At a tenth of the load

These figures are from release 0.1.0. Three nodes run on one otherwise idle 32-vCPU AMD EPYC virtual machine, with 9,000 devices, 20,000 readings/s, 2,000
commands/s and five consumer groups. Every run is listed, with the worst in bold. Each had a clean audit, no needless
election, and at most 0.8% steal time.

| Fault | Target | Devices, ms | Kafka producer, ms | Result |
|---|---|---|---|---|
| `kill follower` | 100 ms | 74, **88**, 76 | 24, **29**, 18 | Met |
| `freeze follower` | 100 ms | 16, **18**, 15 | 13, **18**, 17 | Met |
| `kill leader` | 200 ms | **160**, 151, 156 | **157**, 146, 156 | Met |
| `kill controller` | 1 s | 289, **335**, 294 | 278, **319**, 293 | Met |
| `freeze leader` | 2 s; Kafka 31 s | 1,012, 920, **1,028** | **3,193**, 3,162, 3,151, for a freeze of 3 s | Met |
| `partition leader` | 2 s; Kafka 31 s | **1,098**, 1,048, 1,041 | **3,551**, 3,294, 3,248 | Met |

- The first four rows are from commit fdb8815, and the last two from 6442299, with 12 s of warm-up.
- A Kafka producer waits for a frozen node until its own request timeout. With a freeze of 34 s, on an earlier commit,
  that took 30.0 to 30.3 s. An isolated node sends the producer elsewhere: the first partition lasted 34 s, the others 3 s.
- **Devices on the isolated node** wait until the partition ends, or until the gateway disconnects them after 30 s. Their
  longest stall in the partition of 34 s was 34.4 s. Devices of a killed node resumed within 1.2 s, of which 1 s is their
  own reconnect window.
- The generator lags by 37 to 68 ms while it closes a killed node's connections, which is part of the devices' stall.
  With all devices in one worker, `kill follower` measures 100 ms or more.
- A busy machine is slower: one run of `kill leader` with 4% steal time took 242 ms.

## Slow and lost nodes

```sh
scripts/benchmark dense --devices 4000 --rate 20000 --gateways 2 --devices-on-gateways --warmup 12 --duration 12 \
    --fault-delay 0 --fault-duration 10 --fault slow-cpu
```

`kill-two` instead takes `--nodes 5 --fault-duration 3 --duration 14`. The figures are from a shared 32-vCPU machine with a load average of 10 to 110, which
itself causes some misses. Every audit was clean. They are not measured at full load.

| Fault | 0a980aa, one run | With [demotion](../docs/operations/maintenance.md#slow-nodes) and [repair](../docs/operations/maintenance.md#replace-a-dead-node), each run |
|---|---|---|
| `slow-cpu` | Outside the gates for all 10 s | Within them after 3 s; after 3 s |
| `packet-loss` | Outside the gates for all 10 s | Within them after 3 s; after 8 s (commands after 3 s); after 2 s |
| `packet-delay` | Outside the gates for all 10 s | Within them after 4 s; after 4 s |
| `kill-two` | Commands wait until a node returns, 13.7 s | The longest wait of a command is 1.3 s; 1.4 s |

## Kafka clients and a silent site

```sh
scripts/benchmark dense --rate 100000 --nodes 6 --sites 3 --response-timeout 3 --warmup 15 --duration 42 \
    --fault silent-site --fault-delay 1 --fault-duration 33 --kafka-defaults
```

Java clients keep their default timeouts. All nodes share one 32-vCPU AMD EPYC virtual machine, and every audit was clean.

| Clients | Longest wait of a command in the surviving sites, s | In the silent site, s | Consumers within their gate |
|---|---|---|---|
| [Site ports](../docs/reference/kafka.md#sites), commit 84035c3a | **1.38**, 1.28, 1.36 | **5.3**, 5.0, 5.2 | After 6 s |
| Ordinary port, commit 7d230225 | **30.3**, 30.2, 30.2 | **30.4**, 30.2, 30.2 | After the fault |

At 200,000 readings/s, which overloads that machine, and with the controller's leader in the silent site, the first figure is **2.33**, 1.56 and 1.67 s.

## Restart

All three nodes are killed at once. The time runs from their start until all are ready.

| Case | Machine | Seconds |
|---|---|---|
| 20 GiB of log per node, no clients; commit c2508a3 | idle | 4.4, **4.6**, 4.5 |
| `--fault restart --fault-target all --fault-duration 1`, 9,000 devices at 20,000 readings/s | load average 85 | 6.2, 11.0, **12.6** |

The first case fills the log with `scripts/benchmark stream --payload-bytes 10000 --rate 30000 --groups 1
--warmup 0 --duration 70 --keep`, and times `bin/onelog local --data-dir DIR`, the launcher's own start included, until
`cluster.json` appears. In the second case the audit was clean, and four or five of the five consumer
groups rebalanced at their own request.
