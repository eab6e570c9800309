# Replicas are deleted in one task

**Found by** a review of the journal and the documents (a model). Deleting a wide stream blocks a loop until all its replicas are gone.

**Cause.** The deletion does not charge the [work budget](42-loop-budget.md).

**Fix.** `ReplicaRemover` deletes about 20 replicas per task. The others run on meanwhile, as if the image had not arrived.

**Test.** `ManyReplicasTest`.
