# Kafka's admin APIs on Onelog's own model

**Problem.** Most of Kafka's administrative tools stopped at an API that was not offered, and consoles got no topic sizes. The rule for closing the gap: a request is honoured exactly or refused with the reason.
The semantics were compared with Kafka's `ReplicationControlManager`, `ControllerApis`, `KafkaAdminClient` and the tools' sources. The options were reasoned, and only the chosen ones were built. None changes a format.

## ACLs

The earlier decision refused all ACL APIs, because a translation could show other permissions than those in force.

| Option | Verdict |
|---|---|
| A second store of ACLs beside the rules | Two sources of truth, and deny entries would have to reach MQTT and HTTP as well |
| Round each ACL to the nearest rule | `kafka-acls --producer` asks for Create, which would have granted the deletion of the topic |
| A rule stands for a fixed set of ACLs, which come and go only together | **Chosen.** `--producer` stores Write and Describe, and reports why Create is refused. |

- All is stored as its rules, and listed as their operations. A filter for All matches when all of them exist. Otherwise `--remove --operation All` would have matched nothing and reported success.
- A deletion waits for the same confirmation from every node as `onelog rule remove`.
- A listener without authentication answers `SECURITY_DISABLED`. Otherwise its anonymous clients could grant themselves access to the listeners that authenticate.

## Reassignment

A move alone is not an assignment, because balancing would undo it. So the topic is pinned, as by a manual assignment at its creation.
Pinning first would change the topic even for an invalid request, and moving first lets the balancer act in between. The handler moves, pins, and moves again. One new controller command would be atomic, but would need a cluster version.

## Elections

A leader returns its shard to the preferred replica by itself within 5 to 15 s, in steps that protect a restarted node. ElectLeaders waits for that instead of forcing it, so its success means what it means in Kafka, later.

## What the tools showed

- `kafka-reassign-partitions --verify` deletes throttles that were never set, and MirrorMaker deletes every setting that has its default. Deleting a setting that Onelog lacks now succeeds.
- `kafka-configs --describe --entity-type users` needs DescribeUserScramCredentials too.
- `kafka-transactions find-hanging --broker-id` sends DescribeProducers to followers. They now answer, without the time of the last append, which only a leader can compute.
- DescribeQuorum first began with a controller barrier. That is an entry, so both followers always showed a lag of 1.
- The check against repeated keys closed the connection for about 256 ACLs on one topic. CreateAcls uses no hash table, and is now exempt.
