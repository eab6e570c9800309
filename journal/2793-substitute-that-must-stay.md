# A replacement never ended after the removal of another voter

**Found by** the simulator: seed 889 on e7066f3b.

**Cause.** Node 5 had joined the voters as the substitute of node 1. Node 1 returned, and an operator removed voter 2. The substitute could not leave, because two voters would remain, and the replacement waited for that forever.

**Rule.** A returned node's replacement waits only for a substitute that can leave. Otherwise it ends, and the substitute stays a voter.

**Test.** `RepairPlannerTest`.
