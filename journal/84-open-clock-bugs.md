# Open: wrong clocks still expire messages and sessions early

**Found by:** reviewers of cluster time (models); see [34](34-cluster-time.md) and [45](45-regression-evidence.md).

No further fix has been attempted. Each case has a test that is expected to fail: `slow-producer-clock-expires-commands` in
`AppendTimeTest`, `forward-clock-step-expires-early` in `UnsynchronizedClockTest`, and `rebooted-slow-clock-trusted`,
`fast-clock-stamps-after-restart` and `resumed-host-stamps-early` in `ClockSynchronizerTest`.

Directions: refuse a command that has expired on arrival, while backfills keep working; count a session's absence in agreed
uptime, as for groups; save the host's boot id beside the agreed time.
