# A pinned topic never got its third replica

**Found by** a model tester: a topic with explicit replicas on two storage nodes kept two after a third was added, while `node wait` reported a settled cluster.

**Cause.** Missing replicas were added only to the streams that balancing may move.

**Fix.** Every stream that is not sealed gets them. The assigned replicas and the preferred leader stay. It has no further cost than the copy.

**Test.** `PlacementTest.shouldAddThirdReplicaToPinnedStream`.
