# A diverged node kept running after its removal

**Found by:** seed 290 of the simulator, at commit de0bbf57.

**Symptom:** a draining node was [isolated after an accepted loss](137-returning-node-deletes-lost-commits.md), and was then removed. It never stopped.

**Cause:** a node learns of its removal from the metadata, which a diverged node does not receive.

**Fix:** a peer answers the disk announcement of such a node with a `RemovalNotice`. The node exits, and keeps its data directory.

**Test:** `VoterChangeTest.shouldStopDivergedNodeOnceItIsRemoved`.
