# A coordinator saves before it answers

**Problem.** A generation, the assignment epochs and a silent member's deadline existed only in a coordinator's memory. Read intents and the
reports of unread records existed only in nodes' memory.

**Rule.** Whatever a coordinator tells a member, or later uses to judge it, is saved first. An error that expels a member follows a barrier.
Ids issued with `MEMBER_ID_REQUIRED` stay unsaved, as in Kafka. `GroupReloadTest` reloads the group after every request and compares the answers.
Read intents, and the totals of `unread_deleted` and `group_removed`, are now controller state.

**The stalled group.** A leave that went to a paused coordinator left a member behind, whose two session timeouts restarted when that coordinator
returned. With librdkafka, a session of 20 s and a pause of 35 s, reading resumed after 76 s, and after 37 s with a saved deadline (one run each).

**Wrong guess.** For an unknown topic id, Metadata echoed the Java client's empty name, which the client adopts. Kafka's null name made the
client's `Metadata` class throw, so the entry is omitted.

**Checker.** Without saved generations and assignment epochs, `SavedGroupChecker` failed 35 of seeds 0 to 119, among them 1, 3 and 4. All were
assignment epochs: no seed showed a forgotten generation. Read intents and the reports have no checker.

**Cost.** One more controller write per classic rebalance, and one per stream that a session shard begins to read. Neither was measured.

**Lines** of production code, counted before formatting: 947 added and 708 deleted.
