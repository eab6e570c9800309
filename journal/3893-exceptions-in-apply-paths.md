# Exceptions in apply paths

**Found by** a model's review of the design. An exception in the controller's state machine would stop every voter at every start. The review found no input that reaches one.

Beside `RandomCommandsTest`, a second fuzz test was written, and dropped as a duplicate. It applied 600 random records per seed, often with the arguments of an older image: registrations, deaths, elections, ISR changes, moves, drains, removals, accepted losses, growth, deletions and
offset commits. Before each it restored a snapshot, and compared both states afterwards. 400 seeds found no exception and no difference. It had no transactions, group members, users or cluster restores.

| Site | Now |
|---|---|
| The election of a replica without a vote | It is ignored, and the election continues. No log can contain one, because it stopped every voter. `ShardRulesTest.shouldIgnoreElectionOfIneligibleReplica` |
| An ISR change that names a removed node | It is refused. No sequence reaches it, so it has no test. |
| A split's chunk was logged and then applied | It is applied first, so a bad one stops one leader and enters no log. No parent sends one, so it has no test. |
| A backup is decoded in `completeRestore` | Unchanged. `ControllerBackup` has decoded it before, and the new cluster holds nothing yet. |
| `ReplicaPlacement` requires `isPossible` | Unchanged. That test drained and killed nodes around every kind of creation. |
| The invariants of uploads and of the session state | Unchanged. They stop one leader before it logs anything, and returning would hide a state that no longer matches its log. |
