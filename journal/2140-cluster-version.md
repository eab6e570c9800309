# A cluster version

**Problem.** Every upgrade stopped all nodes. One newer leader that logged one new session operation made both older nodes exit at every start.
A refused handshake was logged at debug level, and the refused node advised `accept-loss`.

**Rule.** A node writes a format only when every node's build can read it, and every data directory refuses the builds that cannot.

**How a reader learns the layout.**

| Option | Outcome |
|---|---|
| Tagged fields on each record, as in Kafka | Not built: a byte per record on the hot path, and a change to every stored format |
| A process-wide current version | Not built: the simulator runs many nodes on one thread, and stored data outlives the version |
| The container states its version, and `@Since` selects components | Chosen. A frame has one more byte. A stored format keeps its bytes at version 1. A writer that nobody has given a version stays at 1 and throws, so a missing gate stops the writer, not its peers. |

**How a version becomes active.** A single controller entry leaves two races. A follower can store a leader's new entry before it has marked its
directory. And a node can receive a new value before its own metadata lets it write one. Spreading the version with every frame fixes the second, but a
misconfigured node of another cluster could then finalize this one. So finalization has two phases. Each node first creates `cluster-version-N` and reports that, and
the last report activates the version. Data of a version that a node has *prepared* also activates it there.
A node that joins later marks its directory just after it registers; an older build that is started in between is still refused by the handshake.

**Builds without cluster versions** close the connection without an answer, and opening the directory converts it. So a node without a marker first sends the old
handshake to its voters, which only the old build accepts. Against three real nodes of 0a980aa, the new build exited with code 2, every file's checksum was unchanged, and the old build rejoined.

**Settings.** Comparing `failure_timeout` would make it unchangeable in a running cluster. Each node registers it instead, and whoever waits for others' leases uses the longest.
Disk verification still measures pauses with the local value.

**What failed.**
- The first controller snapshot took its version from the node. A node's image can be ahead of its voter, so two voters wrote different bytes for one index (seeds 470 and 780 at 22d522f1).
  The snapshot now uses its own state's version, and the state refuses commands that this version cannot hold.
- The build checksum matched no jar name, so all builds had the same name. `RollingUpgradeIT` found that.
- Ending a session entry when the version changes would split atomic groups of operations, so the buffered ones are encoded again.

**Checks.** A fifth of the simulator's seeds form on the previous version and run `UpgradePhase`. At 75563cbf, of seeds 0 to 29, seeds 6, 11, 20, 24 and 27 fail
if finalization ignores the builds, or if nodes write their newest version. Seeds 20 and 24 fail with a finalization of one phase.

**Size.** About 1600 lines of main code were added, and 200 deleted.
