# A controller leader with cut links kept leading

**Found.** The tester of the cluster (a model) cut the links from the controller's leader to two storage nodes. 136 shards had no leader for
as long as that lasted.

**Cause.** The leader judged nodes by its own heartbeats alone, and stepped down only if voters were silent.

**Fix.** While a node is silent, `ConnectivityMonitor` asks the other voters whom they hear, and transfers the leadership to one that keeps
hearing more. A leader that also stores shards or serves devices does so only for two storage nodes: one node that cannot reach it is better
left dead, so that its clients move. The nodes are still declared dead for the seconds before the transfer.

**Test.** `PartialPartitionTest`, and the tester's script for the transfer in Ratis.
