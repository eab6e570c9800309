# Open: Kafka requests that need opposite answers

A model reasoned these pairs of histories. In each pair, the deciding node has seen the same input. [649](649-offsets-above-deleted-topic.md) and [650](650-deleted-records-on-isolated-node.md) record attempts at the last two.

| Bug | One history | The other |
|---|---|---|
| `kafkajs-idempotent-retry-duplicated` | Sequences 0, 0 and 1 carry A, B and the retry of A, which must not be stored. | The first send of A has failed for good, and the application sends A again after B. Without it, B would remain the key's last value. KafkaJS renews a retry's timestamps, so they do not tell. |
| `kafkajs-retry-drops-records` | A send covers partitions on nodes 1 and 2. Node 2 dies, node 1 takes over its partition, and KafkaJS repeats nothing because node 1 has answered. Only a refusal by node 1 would save the records. | The send covers only node 1's partition, and must succeed. In both, node 2 can die after node 1 has answered. |
| `recreated-topic-position-outside-group` | A consumer reconnects, and fetches and commits offset 42 of the deleted topic. | It has exited, and another program seeks to offset 42 of the new topic (`commit-ambiguity.pml`). Only a new topic that does not start at offset 0 would separate them, which breaks programs that rely on that start. |
| `isolated-node-serves-deleted-records` | A node is cut off, and the majority deletes records. | The other two nodes have lost power, and P5 requires the read (`retention.pml`). |

The last pair assumes that a deletion may complete without one replica. If it waited for all three, one stopped node would block retention until the disks are full.
