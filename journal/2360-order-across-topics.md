# One order across the topics of a device

**Problem.** In the stream `mqtt` the key is the whole topic, so the four topics of a Sparkplug edge node went to different shards.
Of 100 nodes, 94 to 97 arrived out of order, and for about 70 data preceded its birth message. No template could help, because Sparkplug puts the message type before the node id.

**Rule.** The topics of one key share a shard, wherever the key is in the topic. In a new cluster, so do those of one edge node.

| Question | Options (reasoned) | Choice |
|---|---|---|
| Where the levels at `+` are stored | In the key: that splits the order again. In a new header: another name in every copy check. In `mqtt.topic`, before the levels under `#`. | `mqtt.topic`. The template says how many levels belong to `+`, so the mapping stays a bijection. |
| A Kafka record without those levels | Empty levels: the command is accepted and reaches nobody. A refusal. | `INVALID_RECORD`, except for a compacted stream's tombstone |
| Sparkplug by default | A built-in stream: every cluster pays for its shards, and its template overlaps each `{key}/x/#`, which would then be refused. A gateway that waits between shards: that orders commits, but not deliveries. A partitioner for `mqtt`. | The partitioner. Keys, rules and consumers stay as they are. |
| What it hashes | The node id: sites that all call their node `gateway` would share a shard. Group and node. | The sum of both hashes |
| Upgraded clusters | Switching at finalization moves keys: a resent QoS 2 message could be stored twice, and retained messages would be in the wrong shard. | Only a new cluster gets it, recorded in `StreamConfig`. Others create a stream. |
| The version gate | In `TopicTemplate`: it is also written into state changes, whose writer stays at version 1. | A derived component of `StreamConfig` |

**Cost.** A Kafka producer's retained record on such a topic must name its partition. Sparkplug retains none of them.

**Result.** 0 of 100 nodes out of order. Without the partitioner, the focused scenario `sparkplug-order` fails at seed 55, and passes at 13, 27, 41, 69 and 83:
its node waits for each PUBCOMP, so only a fault reorders. `TopicOrderIT` sends bursts at QoS 0.
