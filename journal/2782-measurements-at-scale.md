# Measurements at scale

A record of earlier builds. [Performance](../docs/reference/performance.md) has the latest figures.

Except for [the loss of a site](#loss-of-a-site), these figures were measured on release 0.1.0.

Every figure is from **one run** on separate machines, with real TCP connections and, unless stated, all 2,000,000 devices. Every audit was clean,
except that both long runs lost machines: one audit is partial, and one is missing.
The gates are p99 of 50 ms for an acknowledgment, 200 ms for a command and 1 s to a consumer. The machines leave
[little margin](#hardware) for the first. [The journal](28-fleet-scale-layout.md) has the bottlenecks, and the runs that went worse.

| Scenario | Target | Measured | Result |
|---|---|---|---|
| Fleet, 30 minutes | Gates held; 12 cores, 32 GiB | 18.6 cores, 28 GiB, acknowledgment p99 57 ms; in another run 17.8 cores, 23 GiB and gates held for 16 minutes | Memory met; CPU missed; no whole run within the gates |
| Idle connection | 2 KiB | 1.7 KiB, on one machine, without TLS | Met |
| Exactly once | 1.7 times the CPU | 1.3 times | CPU met; gates missed |
| Storm | All recovered in 5 s, or 10 s if spread; the others within their gates | 3.7 and 5.3 s; 10.2 s | Time met in one run of three; gates missed |
| Burst | No disconnect or loss; commands in their gate | None; command p99 138 ms | Met |
| Follower | 70% of the spare bandwidth; gates held | 92% at the plateau, 57% on average; acknowledgment p99 57 ms | Plateau met; average and one gate missed |
| Cold scan | 80% of the disk; command p99.9 200 ms | 99% of capped disks with 223 ms; 7% of fast disks with 194 ms; 416 ms during a catch-up | Never both |

## Running a scenario

```sh
scripts/scale storm --devices 30000 --gateways 3 --simulators 2      # on one machine

# On several: run this on each one, with its own name as --host, and JAVA_OPTS=-Xms2g on storage machines.
scripts/scale steady --host "$(hostname)" --storage-hosts s1,s2,... --gateway-hosts d1,d2,... \
    --simulator-hosts d1,d2,... --consumer-hosts c1,c2,... --scanner-hosts x1,x2,... --coordinator-host m1 \
    --gateways 110 --simulators 110 --devices-per-worker 18500

bin/onelog bench timeline --title Fleet target/scale/steady/report.json >fleet.svg
```

Each machine starts its share of a fresh cluster and of [the load generator](../docs/reference/benchmarking.md), signals only its own
processes, and prints their usage. `scripts/scale --help` lists the options. `ScaleScenariosIT` runs the storm, the
follower and the scan with 2,000 devices. The commands below give only what they add to, or change in, the one above.

## Hardware

| Machines | Cores each | Run |
|---|---|---|
| 6 or 9 | 6 | One storage node; three are also the controller |
| 22 | 6 | 5 gateways, or 6 in a storm, and 5 simulators. **Devices connect over loopback**, to the gateways of their own machine. |
| 5 | 3 | One consumer group |
| 5 or 6 | 6 | One scanner |
| 1 | 3 or 6 | The coordinator, which also dispatches commands |

So no figure includes a network between devices and gateways. The simulators' own polling adds up to 4 ms to an acknowledgment.

These are virtual machines with 4 GiB per core, which differ in speed by a factor of 2 or more. A disk writes 1.7 GB/s and reads 2.7 GB/s
(`dd` with direct I/O). Traffic between machines passes a tunnel, with a round trip of 3 ms. Under the fleet's load, one pair of machines carries 60 to 70 MB/s.

The hypervisor takes up to 1.5 cores from a machine, for minutes at a time. While it took under 0.2 from every storage machine, 80% of the
seconds of a long run met the acknowledgment gate; above 0.5, 5% did.

## The fleet

```sh
scripts/scale steady --warmup 40 --duration 1800 --retention-bytes 134217728     # 6 storage nodes
```

Connecting and subscribing 2,000,000 devices takes 23 to 31 s. The test infrastructure took machines away from both runs.

| | First run | Second run, until its first loss |
|---|---|---|
| Length | 30 minutes; a device machine was lost after 28 | 16 minutes |
| Audit | 353 million readings and 3.5 million commands without a fault; 4.5% of the devices unaudited | None |
| Cores | 18.6, of which 5.4 on storage nodes | 17.8 |
| Resident, constant after the first minute | 27.6 GiB, about half of it on storage nodes | 22.5 GiB |
| Acknowledgment p99: median second, and seconds within the gate | 50 ms, 51%; 57 ms over the run | 39 ms, 98% |
| Command p99, likewise | 64 ms, all but one | 43 ms, all |
| Publish-to-consumer p99, likewise | 80 ms, 84%; up to 39 s behind one slowed machine | 55 ms, all |

In the first run, a storage node received 8,800 frames of publishes per second, with 3.8 readings each.

The second run then lost the storage machine that led the controller. Acknowledgments stalled for 1.3 s, and no device was disconnected. For the next six minutes the median
second's p99 was 52 ms, **just outside the gate**.

![The first run](charts/scale-fleet.svg)

Over loopback, a gateway also pays for the devices' side of TCP. With the devices on other machines and three storage nodes, an older version took 11.5 cores and 23 GiB,
but [the tunnels kept it from the gates](18-fleet-scale.md).

### Exactly once

`--workload fleet-exactly-once --warmup 35 --duration 30` took 23.2 cores and 25 GiB on six other storage machines. One of them lost 0.9 cores to the
hypervisor, and the p99s were 182 ms, 261 ms and 2.9 s.

## Loss of a site

```sh
scripts/scale site --gateways 189 --simulators 126 --kafka-defaults --response-timeout 3 --ramp 15 --warmup 45 --outage 45 --duration 130
```

Three sites are 10 ms apart. One site's three storage nodes and 63 gateways freeze for 45 s, and about 667,000 devices reconnect. Kafka clients have their default timeouts.
Commit b928ab35 ran with the read pacing of 4f58d92c, on nine storage and 21 device machines of 8 cores, of whose time the hypervisor took 14 to 17%.

| Workload | Longest wait of a command in the other sites (target 2 s) | In the lost site (target 8 s) | Consumers | Cores |
|---|---|---|---|---|
| `fleet` | 1.7 s | **14.1 s** | Within their gate after **16 s** | 27 |
| `--workload grid --scale 0.2`; the lost site led the controller | **2.6 s** | 5.7 s | **Behind before the fault** | 31 |

A `fleet` device notices the silence only at its next reading, up to 10 s later. In neither run were the gates held through the return.
Six storage nodes were too few: the two of one site could not serve five groups through the tunnels. [The journal](2601-site-loss-on-separate-machines.md) has those runs.

## `grid` on one machine

Three storage nodes, the gateways and the generator share 32 AMD EPYC vCPUs. Each row is one run, or the worse of two. [The journal](2560-grid-workload.md) has the others.

| Command | Commit | Result |
|---|---|---|
| `scripts/scale steady --workload grid --scale 0.1 --gateways 58 --simulators 56 --dispatcher-hosts 127.0.0.1 --ramp 15 --warmup 40 --duration 20` | 325726c8 | Clean audit on 11.3 cores and 16.7 GiB. **Gates missed:** p99 578 ms for an acknowledgment and 545 ms for a command. Storage nodes paused in G1 for 45 ms on average. |
| The same with `storm --lost-gateways 0`, whose devices have wills, on a host that withheld about 11% | bc49b3a5 | **No acknowledgments** by the end of the warm-up: devices timed out, and almost none connected again. No audit. |
| That storm with `--scale 0.05 --gateways 29 --simulators 28 --ramp 10 --warmup 28 --duration 10 --fault-delay 5` | 325726c8 | Clean audit. The leader's crash delayed a command by up to 644 ms. |
| `scripts/benchmark grid --devices 144000 --offline-devices 9856000 --gateways 9 --devices-on-gateways --warmup 20 --duration 25 --fault kill --fault-delay 5` | b928ab35 | Clean audit with ten million sessions in 48 shards, and 7 to 8 GB of heap per node. The crash delayed a command by up to 213 ms. |

## Reconnect storm

```sh
scripts/scale storm --gateways 132 --lost-gateways 20 --reconnect-window-ms 0 --warmup 30 --duration 30     # 9 storage nodes
```

One storage node and 20 gateways fail together. In every run, all of about 303,000 devices resumed with Session Present = 1. Recovery runs from a device's loss of its connection
to its CONNACK, and to the end of each message that was waiting.

| Variant | Recovery p50 / p99 / longest | Connected devices: acknowledgment p99 of the worst second, and seconds above 100 ms |
|---|---|---|
| At once | 1.2 / 2.3 / **3.7 s** | 676 ms, 4 |
| At once, again, on noisier machines | 1.5 / 4.6 / **5.3 s** | 610 ms, 5 |
| `--reconnect-window-ms 10000 --target controller` | 5.8 / 10.0 / 10.2 s | 750 ms, 2 |
| `--signal STOP` | 1.2 / 3.8 / 47 s | 1.5 s, 2 |
| `--tls-dir DIR`: TLS everywhere, and a password per device | 2.8 / 7.0 / 8.9 s | 909 ms, 8 |

With a frozen node, the last device had reconnected after about 4 s. Stock Kafka clients wait for their own timeouts, so that node's records reached
consumers up to 32 s late, and its commands up to 47 s late, which is also the longest recovery.

The surviving gateways on the 20 machines spent about 85 extra CPU-seconds on a plain storm, and 140 on the secured one. So handshakes and logins took
about 0.2 ms each, or **11 cores for 5 s**. The simulators offer session tickets; how many handshakes resumed was not recorded. Outside the storm, the secured fleet took about 27 cores and 40 GiB,
against 21 and 29 without security.

![Storm at once](charts/scale-storm-at-once.svg)
![Storm over 10 s](charts/scale-storm-spread.svg)

## Burst

```sh
scripts/scale burst --warmup 30 --duration 20     # 6 storage nodes
```

Five bursts of 2,000,000 readings caused no disconnect and no loss. After the warm-up, each was acknowledged within 4 s, at about 600,000 readings/s. Commands had
a p99 of **138 ms**, and 192 ms in the worst second. Readings waited up to 2.1 s in the gateways.

![Burst](charts/scale-burst.svg)

## Returning follower

```sh
scripts/scale follower --backlog 540000000 --backlog-bytes 16 --warmup 25 --fault-delay 5 --duration 110     # 9 storage nodes
```

The last node is down while Kafka producers write the backlog and the devices connect. It holds a third of the shards, so it returns **180 million messages** behind, plus a minute of readings.

| Variant | In sync after | Plateau | Acknowledgment p99 | Command p99 |
|---|---|---|---|---|
| 180 million of 16 bytes | 99 s, with 10.9 GB | 177 MB/s | 57 ms | 90 ms |
| `--backlog 15000000 --follower-disk erased`: 5 million of 400 bytes, disk capped at 126 MB/s | 53 s, with 4.8 GB | 124 MB/s | 59 ms | 90 ms |
| The first, with `--leader-fault-delay 35 --duration 140` | 95 s, with 10.8 GB | | 1.2 s | 123 ms |

Plain TCP from the three main leaders reached 193 MB/s under the same load. The average of 110 MB/s is lower than the plateau, because they finish one by one.
In the first two runs no device was disconnected or refused, and the only ISR changes were the follower's 64 admissions. The nodes that handed leaderships
back refused about 900 sections, which the gateways resent.

When the leader dies too, the shards that the two share have one replica in sync, and **accept no writes**. It was restarted at once, and they waited 5 s.

`onelog_replication_catch_up_remaining_seconds` on each leader estimates the rest of a catch-up.

![Returning follower](charts/scale-follower.svg)

## Cold scan

```sh
scripts/scale scan --scanners 6 --backlog 12000000 --warmup 25 --duration 30     # 9 storage nodes
```

The scanners read the backlog repeatedly. Segment reads bypass the page cache, and the rates are those that the kernel read from the devices.

| Variant | Read | Share of the disks' rate | Command p99 / p99.9 | Acknowledgment p99 |
|---|---|---|---|---|
| Alone | 1,690 MB/s | 7% | 148 / **194 ms** | 82 ms |
| Disks capped at 126 MB/s each way; `--backlog 8000000` | 1,126 MB/s | **99%** | 177 / 223 ms | 100 ms |
| With `follower --scanners 5 --duration 85`, in sync after 43 s | 1,200 MB/s | 5% | 136 / 416 ms | 78 ms |
| With `storm --reconnect-window-ms 30000`, which redelivers commands up to 30 s old | 1,660 MB/s | 7% | 283 / 954 ms, to connected devices | 173 ms |

The network limits a scan of the fast disks. The first and last rows predate the last change to [the pacing](../docs/internals/storage.md#reads), which makes it stricter.
In the last row, redelivery read 25 MB from disk, and every device had its commands 30.7 s after the fault.

![Cold scan](charts/scale-scan.svg)

## More storage nodes

```sh
scripts/scale steady --gateways 40 --simulators 40 --devices 720000 --rate RATE --consumers-per-group 2 --ramp 15 --warmup 25 --duration 15
```

These runs have 720,000 devices on 20 machines, with the five groups and the commands. **Growth within the gates was not shown.** The slowest storage machine sets the p99, and
every set of six or twelve had one that lost 0.3 to 1 core to the hypervisor.

| Storage nodes | Readings/s, all sustained | Acknowledgment p50 / p99 | Command p99 | Cores | Gates |
|---|---|---|---|---|---|
| 3 | 105,000 | 22 / 37 ms | 54 ms | 11.2 | met |
| 3 | **150,000** | 25 / 44 ms | 64 ms | 12.8 | met |
| 3 | 200,000 | 53 / 178 ms | 340 ms | 14.7 | missed |
| 6 | 210,000 | 20 / 64 ms | 106 ms | 17.7 | missed |
| 6 | 270,000 | 34 / 109 ms | 161 ms | 20.0 | missed |
| 6 | 300,000 | 24 / 336 ms | 647 ms | 20.7 | missed |
| 12 | 480,000 | 26 / 103 ms | 158 ms | 31.6 | missed |
| 12 | 1,000,000, with `--groups 0` | 51 / 639 ms | 782 ms | 44.2 | missed |

## Not measured

- Devices behind a real network or a load balancer, and a storm that moves devices to other machines.
- 180 million messages of 400 bytes, which no test disk holds.
- A secured storm with client certificates, or with only full handshakes.
- The highest rate within the gates on 6 and 12 storage nodes.
