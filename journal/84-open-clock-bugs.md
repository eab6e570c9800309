# Wrong clocks expired messages and sessions early

**Found by:** reviewers of cluster time (models); see [34](34-cluster-time.md) and [45](45-regression-evidence.md).

Each case has its own entry: [a forward step or downtime](500-forward-clock-step-expires-early.md),
[a rebooted slow clock](501-rebooted-slow-clock-trusted.md), [a producer's slow clock](505-slow-producer-clock-expires-commands.md),
[a resumed host](506-resumed-host-stamps-early.md) and [a fast clock after a restart](509-fast-clock-stamps-after-restart.md).
