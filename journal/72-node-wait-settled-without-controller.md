# `node wait` called a cluster without a quorum settled

**Found by:** the tester of the operator's tools (a model).

**Symptom:** With two of three nodes dead, `node wait` printed "The cluster is settled." and exited with 0.

**Cause:** `GET /v1/membership` judged by the last metadata that the node had received.

**Fix:** An unreachable controller is pending work. So is a voter or storage node that does not answer, which covers the time
before the node notices.

**Test:** `VerdictsIT.shouldNotCallClusterSettledWithoutQuorum`.
