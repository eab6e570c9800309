# A stream shard's state consists of parts

**Problem.** A new state change needed edits in four central classes: the encoder, the leader's mutator, a `switch` and the snapshot.
They had 40 types, seven of which only earlier releases wrote. Tiering and transactions would have edited the same files.

**Design.** A `StatePart` owns its types, their encoding and decoding, its snapshot and its size. `ChangeDispatcher` maps a type to its owner, and
stops the node if a type has two. Retired types belong to handlers in the `migration` package, which convert them to current ones.

**Rejected without a trial.** A sealed hierarchy of records, as in session shards, would allocate for each QoS 2 publish. A section per part in each entry would change every stored change.

**Size.** Lines of production code: 1430 added and 1028 deleted. The cost of the interface call was not measured; `StateChangesTest` still shows that a QoS 2 publish allocates nothing.
