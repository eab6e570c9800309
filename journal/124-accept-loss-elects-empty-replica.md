# `accept-loss` elected an empty replica with `commit_quorum = 3`

**Found by** the tester who followed up earlier finds (a model). With one replica lost, one erased and one stopped, 0 of 100 records remained.

**Cause.** The command kept one lost node in the ISR so that the election would need all other votes. With a quorum of 3 it needs only one.

**Fix.** The election is marked with `ShardInfo.GREATEST_LOG`, and then needs every remaining replica's vote. The losers count as damaged
until they have caught up. Further damage during that election needs another acceptance. Entries of earlier releases replay as `AcceptDataLossV1`.

The lost node now leaves the ISR sooner, and `LostCommitTest` showed that a diverged node outside the ISR told only the voters.
It now tells every node that it knows.

**Test.** `LostCommitTest.shouldWaitForEveryRemainingReplicaWithCommitQuorumOfThree` fails with the old command.
