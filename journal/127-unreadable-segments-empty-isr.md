# Unreadable segments took the vote from every replica

**Found by** the tester who followed up earlier finds (a model). After one start with segments that belonged to root, the shards stayed leaderless, even after `chown`.

**Cause.** Each replica checked in its own image that another was intact, so all three reported damage at once. Only a leader can restore a vote.

**Fix.** A replica that cannot read its state or entries sends `ReportUnreadableReplica`. The controller refuses it if the other members could not
elect a leader, and the replica keeps its data and retries. A refused leader resigns, so that a readable replica can lead.
A start also fails, and names the file, if it may not open a segment, index or snapshot.

**Tests.** `RecoveryTest.shouldRecoverAfterNoReplicaCouldReadItsFiles` fails without the fix. `shouldReplaceDamagedSnapshotsOfTwoReplicas` covers real damage.
