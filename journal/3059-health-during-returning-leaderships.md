# Health was briefly unavailable after a restart

**Found by** a model tester: `/v1/health` said so for 0.1 to 0.4 s, some seconds after it was healthy.

**Cause** (by reading). A shard that refused writes got one second look after 300 ms. A restarted node takes its leaderships back in 16 steps, so that look met the next step.

**Fix.** A shard whose members all answer is unavailable only if no look of the request saw it accept writes. There are up to four further looks.

**Cost.** Health takes up to 1.2 s instead of 0.3 s to report such a shard, unless a disk is full.

**Test.** `ClusterSnapshotTest`.
