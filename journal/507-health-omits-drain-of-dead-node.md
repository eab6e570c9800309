# Health named no remedy for a dead node

**Found by** a review of the documented limits (a model). Replicas of a dead node are rebuilt only after a drain, and `nodes_dead` did not say so.

**Fix.** Its message names the drain.

**Test.** `HealthTest.shouldRecommendDrainOfDeadNode`.
