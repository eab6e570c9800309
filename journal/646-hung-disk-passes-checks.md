# A hung disk passed the stop check and the health check

**Found by:** testers of the fixes (models); see [321](321-can-stop-ignores-hung-voter.md).

**Symptom:** In an idle cluster, `/health/stoppable` approved a stop beside a hung disk, and `node can-stop` beside a hang of only `log/`.
Health said `healthy` while one node's reads hung.

**Cause:** An idle node writes neither log, so it lags behind nothing. Only shard leaders were told of a stalled read.

**Fix:** Both stop checks commit a barrier that each voter must apply, and `LogProbe` has each storage node sync an empty frame of its write-ahead log.
`StopProbe` shares one check among concurrent requests and starts at most ten a second, because it needs no credentials. A voter whose periodic identity write
is a command timeout overdue reports a lag. A node's report includes a stalled read, which health shows as `disks_stalled` and which blocks another node's stop.

**Tests:** `IdleVoterTest` (it failed first), `LogProbeTest`, `NodeConditionsTest` and `HealthTest`.

**Cost:** The probe can take several seconds, so the Helm hook's timeout per request is 15 s instead of 2 s. It gives up on a frozen node after 8 minutes instead of 90 s.
