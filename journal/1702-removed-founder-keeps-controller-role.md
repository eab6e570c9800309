# The manual omitted a step for dropping the `controller` role

**Found by** a fixer (a model), who checked a reported suspicion against the code. The manual said that a removed voter can drop the role, and that no configuration has to change.

**Cause.** `NodeConfigReader` refuses a node without the role whose own `cluster.controllers` lists it, as every founder's does.

**Fix.** The manual says to remove the node from that list together with the role. The code is unchanged, so there is no new test.
