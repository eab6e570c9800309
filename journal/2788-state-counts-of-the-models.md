# Bounds and state counts of the models

Every search is exhaustive, with no hash compaction or partial order reduction.

| `replication` | Q | Epochs | Entries | ISR proposals | Lost disks | States |
|---|---|---|---|---|---|---:|
| small | 2 | 3 | 2 | 1 | 1 | 5,331,882 |
| small | all | 3 | 2 | 1 | 1 | 4,748,413 |
| small | 2 | 2 | 2 | 2 | 1 | 1,472,036 |
| small | all | 2 | 2 | 2 | 1 | 1,144,802 |
| large | 2 | 3 | 3 | 1 | 1 | 63,458,027 |
| large | 2 | 3 | 2 | 2 | 1 | 13,515,698 |
| large | all | 3 | 2 | 2 | 1 | 11,340,624 |
| large | 2 | 4 | 3 | 1 | 0 | 43,522,838 |
| large | all | 4 | 3 | 1 | 0 | 47,263,545 |
| large | 2 | 2 | 2 | 3 | 2 | 8,192,477 |
| large | all | 2 | 2 | 3 | 2 | 6,584,438 |

| `replication` with moves | Q | Epochs | Entries | ISR proposals | Lost disks | Changes of target | States |
|---|---|---|---|---|---|---|---:|
| small | 2 | 2 | 1 | 1 | 0 | 1 | 536,102 |
| small | 3 | 2 | 1 | 1 | 0 | 1 | 726,193 |
| small | 2 | 1 | 1 | 1 | 0 | 3 | 185,963 |
| large | 2 | 2 | 2 | 1 | 0 | 1 | 16,534,165 |
| large | 2 | 1 | 1 | 2 | 1 | 3 | 9,370,783 |
| large | 2 | 2 | 1 | 2 | 0 | 2 | 15,654,913 |

| `disk-verification` | Intervals | Commits | Stops and pauses | Delays | States |
|---|---|---|---|---|---:|
| small | 3 | 2 | 2 | 0 | 5,478,230 |
| small | 3 | 1 | 1 | 1 | 1,141,826 |
| large | 3 | 2 | 4 | 0 | 49,710,252 |
| large | 3 | 1 | 2 | 1 | 14,051,344 |

| `qos2-publish` | Messages | Connections | Topics move | States |
|---|---|---|---|---:|
| small | 3 | 3 | no | 119,150 |
| small | 3 | 3 | yes | 441,348 |
| large | 4 | 4 | no | 10,839,165 |
| large | 3 | 4 | yes | 17,464,913 |

| `qos2-delivery` | Messages | Connections | Failovers | Drops | States |
|---|---|---|---|---|---:|
| small | 3 | 3 | 2 | 1 | 6,871,607 |
| large | 5 | 3 | 2 | 2 | 26,728,933 |

Entries include epoch starts, except that of epoch 1. Restarts are limited only by the epochs that they use.

The other models: `connection-order` has 528,744 states with three connections, `stream-growth` 226,946 with three pipelined QoS 2 messages, `retention` 762 and `saved-access` 2,050 with three records,
`store-witness` 6,172,044 with five generations, and `two-clocks` 573,293 with times from 0 to 8.
