# A shard loop missed a connection that preceded it

**Problem.** About one fresh cluster in thirty never passed `onelog node wait`: some shards stayed off their preferred replica for good.

**Wrong guesses.** A leak in the set of restoring shards, a full disk, a lost acknowledgment frame, and a saturated machine that kept restarting the lag tracking.
Fourteen plain starts did not reproduce it. Three pauses of up to 2 s just after the first registration did, at once, and a temporary print of each condition
of the handover showed the one that failed: the preferred replica reported one disconnected node, although every link worked.

**Cause.** A node listens before its shard loops attach to the messenger. A peer that connected in between caused a `CONNECTED` event that those loops never got.
The connection then lasted, so nothing corrected them, and a leader never hands over to a replica that reaches fewer nodes.

**Rule.** Whoever subscribes to changes of a state first gets the state. `NetworkMessenger.addRelay` sends it (`AttachedMessengerTest`).
