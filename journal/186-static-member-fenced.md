# The loss of a coordinator fenced a static member without a rival

**Found by** the tester of the Kafka front end (a model). A Java member that had restarted during a rebalance got `FencedInstanceIdException` from the
next coordinator.

**Cause.** Outside the stable state, the member learned its new id before that was saved.

**Fix.** The replacement is saved, with a flag that makes the next coordinator resume the rebalance. No generation starts while a save is pending.

**Test.** `CoordinatorFailoverTest.shouldNotFenceStaticMemberThatRestartedDuringRebalance`.

**Cost.** One more controller write per such restart.
