# A restored cluster forgot its source's clock steps

**Found** by a model tester. After an earlier step of one hour, a restore expired commands and records that were a minute old.

**Cause.** A node takes the controller's timeline once, with its first metadata. A restore imports the source's timeline only after the nodes have registered.

**Fix.** Metadata of a cluster that is still restoring does not count as that first image. Until then a node records no agreement, so a restart in between changes nothing. The source's downtimes return too.

**Not repaired.** A cluster that an earlier build has restored keeps its own timeline, because its newer records are on that one.

**Test.** `RestoreAfterChangeTest.shouldMeasureAgesOnTimelineOfSource`.
