# Causes of intermittent failures in the system tests' harness

A model's review named six. The last full run had failed only for [two](3200-logins-during-a-restore.md) [races](3201-writes-after-a-fence.md) of the product.

| Cause | State |
|---|---|
| One HTTP response of over 5 s ended a wait of 60 s | Confirmed in the code, but seen in no failure. Unchanged: ignoring the timeout would hide an unanswered request. |
| `awaitRecovery` took an error body for full replication | Confirmed. It now requires a shard. |
| With sites, a reservation probed 12 ports above every base, some of them another cluster's | Confirmed. It probes only its own. |
| A signal went to a pid without a check of its process | Confirmed. The test now fails instead. |
| Heavy jobs start together | Not confirmed: no failure that has a log points to it. Unchanged. |
| Demotions outlast a wait; fixed durations in `ScaleScenariosIT` | Not seen. Unchanged. |

`scripts/test` now ends with each failed test's whole assertion and its nodes' last warnings, and keeps their logs.

With both fixes, `RehearsalIT` and `SharedDirectoryIT` each passed 20 of 20 runs on 32 cores, at load averages of 34 to 176.
