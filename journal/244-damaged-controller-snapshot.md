# A damaged snapshot on the controller's leader kept a voter out

**Found.** The tester of the operator's tools (a model) flipped one bit in the leader's snapshot and erased a follower. After 60 s it had
not registered, and kept about 370 failed transfers.

**Cause.** The leader never verified the file, and nothing deleted Ratis's temporary directories.

**Fix.** After a failed read or last chunk, the leader verifies the file and replaces a damaged one from its state in memory. A follower
deletes earlier transfers when a new one starts.

**Test.** `VoterProgressTest.shouldReplaceDamagedSnapshotThatFollowerNeeds`.
