# A replaced static member committed its transaction

**Found by** a model tester. During the failover of a transaction's coordinator, a static member was replaced. Both instances committed, and 10 inputs had 20 outputs.

**Cause.** The group's coordinator checked the member, and the offsets reached the controller up to 3 s later. The controller checked only the generation, which the replacement keeps.
In the consumer protocol, a revoked partition likewise changes its owner within one group epoch.

**Fix.** `StageOffsets` names the member, and the controller refuses it unless that member is saved. In the consumer protocol it also carries a checksum of the member's saved state, which includes its partitions.
A successor learns its partitions only after a save, so it either sees the staged offsets, or they are refused. A named member with generation -1 no longer skips the check of the generation.

**Tests.** `MemberFenceTest`.

**Cost.** A component in two messages, from cluster version 4 on. A member of the consumer protocol retries a commit that races with a change of its own assignment.
