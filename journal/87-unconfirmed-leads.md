# Unconfirmed leads

Testers (models) noted these and had no time for them. They are from reading the code unless a run is named. None has a test.

## Possible losses and wrong answers

- Three voters that all start without their volumes would form a new cluster and acknowledge writes. Beside two running storage nodes they did not (one run).
- In three runs with partitions, librdkafka reported deliveries without an offset. The seven records that were checked were stored once. With dropped responses and six pauses of a node, 0 of 63,709 lacked one (one run).
- With `commit_quorum = 3`, idempotent librdkafka got success without an offset in two runs.
- librdkafka's batch `consume()` missed records in three runs, once at a rebalance. With `poll()` it missed none.
- After an upgrade from 0.1.0 the retained messages differed from those before it (one run). That release served stale inherited values.
- A Mosquitto 2.0 bridge over MQTT 5 missed commands while it was disconnected, probably because it sets no session expiry.
- `PayloadReader.storePayloads` may drop a queued retained message that is replaced after retention has deleted its record.
- A due will from a healthy gateway was never published when its device reconnected during a quorum loss (seen in a run, not reproduced). `TakeoverBarrier` waits only 1 s
  for that gateway's replay to a new leader, and not at all while the image has it as dead. A takeover without the replay discards the will.
- `RetainedReader.continueScan` bypasses `withdrawVersions`, so a slow scan may deliver a deleted device's replaced message.
- If an accepted loss removes a share group's creation while its only member is offline, the group may return only when that member reconnects.
- If an accepted loss gives up a `STAGED_CHUNKS` entry, a rebuild may drop up to 1,000 intact chunks.
- `tail --last N` counts the offsets that a restore has skipped (one run).
- A lost deletion of a built-in stream leaves its deletion offset in the shards of `mqtt`.
- `data_dir = ""` means the configuration's directory, and a refused filter with a comma is split in two.

## Possible hangs

- `ReplicaRemover` compares only a moved log's last entry. After an accepted loss, an uncommitted last entry would isolate the node.
- `CompactionPass.processRecords` compares an upper bound with the free space, so it may end a pass that fits.
- A survivor with an uncommitted chunk index may fail reads of a compacted topic.
- `ExpirySweeper` took about 60 s for 300 offline sessions (one run), so a fleet might delay retention for hours.
- A paused gateway whose id was taken over still held its MQTT client 60 s after it resumed (one run).
- After a voter had moved to another port without a change of `cluster.controllers`, `can-stop` on a gateway called it unanswering (one run).
- While a shard's snapshot write hangs, health stays `healthy` and the stop check approves (one run). Retention probably stalls.
- kafka-python 2.3 read nothing for 40 s from a topic that was created again after 5 s (one run).
- [Six leads in storage](886-storage-leads.md) have only been read.
- An empty CA file during a rotation, or a node's chain above 16 KiB, may cut nodes off. Their connections never update their keys.
- Cold scans slow the redelivery of waiting commands: 1.02 million took 38 s instead of 10 s on a disk of 60 MB/s (one run each).
- With the disks at 40 to 60 MB/s, a catch-up, scans and a reconnect storm together stalled writes for 43 to 51 s (two runs, before journal 609).

## Operations

- A drain ignores the destination's heap.
- Scaling the Helm chart up after a removal reuses a refused node id. The HAProxy file never resolves host names again.
- The console cannot look up the client id `..` (one run).
- MirrorMaker cannot create a topic with a setting that Onelog refuses, and then mirrored no other topic of that flow within 120 s (one run).
