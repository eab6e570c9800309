# 00: The baseline

The baseline is the first commit on which the main job ran end to end:
`6708dc7da965f74b551a1aaa1877c17ddfdb5e79`. Later commits are timed against it with

```sh
scripts/benchmark dense --rate 50000 --duration 60
```

That is 36,000 devices, five consumer groups and 2,000 commands/s on three node processes. The machine
was an otherwise idle 32-vCPU AMD EPYC virtual machine with at most 0.1% steal time.

| Run | Audit | Broker cores (user + system) | Readings per CPU-second | Acknowledgment p99 | Command p99 | Consumer p99 |
|---|---|---|---|---|---|---|
| 1 | clean | 1.96 + 2.58 | 10,995 | 7.9 ms | 14.5 ms | 25.1 ms |
| 2 | clean | 2.07 + 2.51 | 10,915 | 9.1 ms | 15.7 ms | 25.3 ms |
| 3 | clean | 1.83 + 2.47 | 11,633 | 7.2 ms | 13.9 ms | 24.6 ms |

A commit a few minutes younger, with the same hot path, saturated at 100,000 readings/s: 19,200 to
19,500 readings per CPU-second, and an acknowledgment p99 of 178 ms to 8.6 s.

## Under faults

`--kill-nodes` added to the same command kills and restarts each node in turn, and then all three. One
run, on a machine with a load average near 60, so its latencies mean nothing:

- 3,499,958 readings and 139,992 commands were acknowledged, and each of the five groups and the
  devices read all of them: none lost, skipped, reordered or, at QoS 2, duplicated.
- All 79,964 disconnected devices resumed with Session Present = 1. Their resends caused 14,807 QoS 1
  redeliveries, which at-least-once allows.
- After the restart of all three nodes the first CONNACK took 17 s.
