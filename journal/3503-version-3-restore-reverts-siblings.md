# A restore from backups of cluster version 3 reverted the retained messages of siblings

**Found by** a model reviewer. [Entry 3350](3350-repeated-handoff-reverts-siblings.md) held that the metadata of version 3 cannot name the complete children.

**Cause.** That is true, but a restored cluster always forms in its build's newest version. The planner asked for the version of the backup instead.

**Rule.** A restore plan is written for the cluster that runs it.

**Fix.** `ControllerBackup.prepareSnapshot` raises the snapshot to the newest version, and `UnsavedHandoffs` always records the complete children.
A deleted stream is restored within a running cluster, which cannot hold them in version 3. If it has any, the request is refused and asks for the finalization.

**Test.** `Version3RestoreTest.shouldKeepNewerRetainedMessageOfSiblingInRepeatedHandoff`, the former expected failure.
