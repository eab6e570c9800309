# Four findings had no alert

**Found by** a model tester, by reading: `disks_stalled`, `transaction_open`, `group_removed` and lost events.

**Fix.** `alerts.yml` has `OnelogDiskStalled`, `OnelogTransactionOpen`, `OnelogGroupRemoved` and `OnelogEventsLost`. The first two needed gauges, which come from the sample that a storage node takes every 5 s.

**Tests.** `alerts-test.yml`. `InstallationIT` checks that a cluster exports every metric of the rules.
