# A manual placement could put two replicas into one site

**Found by** a model, as a known issue. Such a shard commits in one site, and a Kafka assignment pins it there.

**Fix.** `SiteRule.findPlacementRefusal` refuses three replicas in fewer than three sites while three sites have a live storage node. `node move`, reassignments, CreateTopics and CreatePartitions call it.
The cancellation of a move is exempt. The check is in the handlers, because the planner's moves pass through the same replicated rule, and may need such a step.

**Rejected.** Requiring both sites for each commit of such a shard would stop its writes whenever its single replica in the second site restarts.

**Cost.** Kafka accepts such assignments, so a tool that ignores racks now gets `INVALID_REPLICA_ASSIGNMENT`. A shard that was pinned in two sites earlier stays there, and health reports it as `racks_critical`.

**Tests.** `PlacementApisTest.shouldRefuseAssignmentWithTwoReplicasInOneSite`, `SitePlacementTest`.
