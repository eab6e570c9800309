# `can-stop` approved a stop that took the controller down

**Found by:** the tester of the operator's tools (a model).

**Symptom:** With the disk of voter 2 full, `can-stop 0` and `/health/stoppable` succeeded, and the controller was unreachable
after the stop. The same happened with two full storage disks.

**Cause:** The check counted every node that sent heartbeats.

**Fix:** `NodeConditions` asks the live voters and storage nodes. One that does not answer, a voter that lags and a full disk do
not count. A node whose own disk is full may stop beside other full disks, because it takes part in no commit and its disk may
need replacing. `node wait` uses the same reports.

**Test:** `FullDiskIT.shouldNotApproveStopOfOnlyNodeWithFreeSpace`.

**Cost:** The probe takes a round trip to each of those nodes, of at most 0.7 s.
