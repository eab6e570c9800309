# Results of large test runs

These larger runs are from commits shortly before release dc5d4cc.

| Layer | Commit | Size | Failures |
|---|---|---|---|
| Simulator | `e741260` | Seeds 6,600,000 to 6,614,999, never run before, with 525,695 faults | 0 |
| Fault tests on one machine, with TLS and authentication | `0c75235` | 24 faults, one of each kind that three nodes allow | 0 |
| `dense` at 100,000 readings/s with `--sequence all` | `3b7e08a` | 20 million readings through 3 kills, 3 pauses and 3 wrong clocks | 0 |
| `dense` at 20,000 readings/s on separate machines | `de15630` | 4.6 million readings through 2 power losses of all nodes, 1 of one node, and a wrong clock | 0 |

Batches of seeds of this size [found bugs](44-integration-audit.md) in the preceding commits, so larger ones may find more.

| Reached in those seeds | Count |
|---|---|
| Crashes; power losses of one node, during a write, and of all nodes | 45,177; 27,700, 9,166 and 9,168 |
| Erased disks, older disks, bit flips; rollbacks while the other holder is absent | 7,899, 8,053, 8,066; 3,982 |
| Clock steps, brief pauses, restarts of a sole survivor | 8,834, 8,860, 2,058 |
| Log truncations, snapshot installations, repairs | 20,153, 81,526, 6,657 |

The [full coverage](44-simulator-coverage.tsv) has 306 counts. 25 are zero, among them the expiry of producers,
several memory limits, MQTT operations that a rule denies, and the replacement of a damaged voter.
