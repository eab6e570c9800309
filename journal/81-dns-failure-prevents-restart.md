# A failed name lookup at start-up kept systemd from restarting a node

**Found by:** the tester of the operator's tools (a model).

**Symptom:** A node whose `listen` host did not resolve exited with 2, which the unit in `deploy/` never retries.

**Cause:** The failure counted as an invalid configuration, although a name server may start later than the nodes.

**Fix:** It gives exit code 1.

**Test:** `VerdictsIT.shouldExitWithRetriableCodeIfListenHostDoesNotResolve`.
