# Health did not name a rack that held most voters

**Found by:** a reviewer of release 0.1.0 (a model).

**Symptom and cause:** with two of three voters in one rack, health had no finding, because it did not look at racks.

**Fix:** the warning `voters_share_rack` names each rack whose loss would stop the controller, if the cluster has several. It does
not lower the status, because a cluster in two racks cannot avoid it.

**Test:** `HealthTest.shouldNameRackThatHoldsMajorityOfVoters`.
