# A repeated hand-off reverted the retained messages of siblings

**Found** by a model that reviewed the design. Reproduced in the simulator: split 1 to 4, replace or clear every retained message, and restore with `--latest` while shard 1 has no backup.
Shards 2 and 3 went back to their messages from before the split, including cleared ones, although their backups had the newer state.

**Cause.** A hand-off is pending per parent. `UnsavedHandoffs` made it pending again for one child, and its first chunk emptied the retained table of every child.
The same followed from a controller backup that had the split but not its hand-off.

**Fix.** A child whose backup has its hand-off never inherits again. The restore records those children in `GrowthStep.completeChildIndexes`, and they answer chunks without storing them.
That alone loses acknowledged messages: while the hand-off is pending, their keys are routed to the parent. So such a parent pauses its publishes from the restore until the hand-off ends.
The restore of a deleted stream takes the same path.

**Tests.** `SessionRestoreTest.shouldKeepNewerRetainedMessagesOfSiblingsInRepeatedHandoff` failed before the fix.
`shouldKeepRetainedMessagesThatArePublishedBeforeRepeatedHandoff` fails with the fix but without the pause.

**Cost.** One component in cluster version 4. After such a restore, the parent takes no MQTT publish until all its children have loaded their backups.

## Still open

These designs were rejected on paper, and not built.

- **Before cluster version 4** (`version-3-restore-reverts-siblings`) the metadata cannot hold the fact, and a child cannot infer it. A record of its own proves nothing, because released builds let Kafka producers write to a pending child.
  A cleared message leaves no trace in its table.
- **Two splits** (`latest-restore-skips-earlier-handoff`). Only the last step can be pending, which `ShardRouting` and all its users assume. Merging both steps into one pending step would give a grandchild
  its grandparent's copies, even where its parent has newer ones. It would also drop the hand-off offsets that order the readers of unaffected shards.
  A fix needs hand-offs that are pending in several steps, and run in their order.
