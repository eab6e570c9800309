# After an accepted loss, a share group kept a member that no longer existed

**Found by** the developer who fixed [the skipped shared messages](920-restore-skips-shared-messages.md) (a model), by reading. In tests, such a member's leases reached nobody, and a group without subscribers kept queuing messages.

**Cause.** Only a member's report removes it. None comes if its shard has lost the join, or if the group's shard has lost the removal.

**Fix.** Once a session shard has had a loss, each leader probes the members of its groups until they have reported since it. A shard reports a member that it lacks as leaving.

**Test.** `SharedSubscriptionLossTest.shouldPassOnLeasesOfMemberWhoseJoinWasLost` and `shouldEndGroupThatLostRemovalOfItsLastMember` failed without the fix.

**Cost.** A new message in the node protocol. In a cluster that has had a loss, each new session leader asks its groups' members for one report.
