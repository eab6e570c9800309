# Rack consumers kept a replica that had moved or was cut off

**Found by** a model tester, on real processes. After a move, KafkaJS and librdkafka 2.0.2 read nothing for the 46 s of the run. After a cut, KafkaJS did not for 48 s.

**Cause.** After `NOT_LEADER_OR_FOLLOWER` both refresh their metadata, find the same leader, and keep their preferred replica for five minutes. They do follow a `preferred_read_replica` from any node.

**Fix.** A Fetch with a rack and without a leader epoch gets the leader as its preferred replica in place of that error. Every node does so, since the former leader may be the preferred one.
A cut-off replica first serves what it has, and names another node if it knows no other leader. The error stays if that node is stopped, or if the leader would send the consumer straight back.

**Cost.** A cut-off node cannot tell whether the client reaches the leader. If it does not, KafkaJS waits for a connection timeout there, with nothing left to read in that partition.

**Tests.** The two `FollowerFetchTest.shouldNameLeaderToConsumerWithoutEpochs...` failed before the fix. With the tester's script, none of ten consumers lagged 12 s after a cut or a move, in one run each.
