# Unsettled leads of 0.2.0

Testers (models) saw each of these once or twice on a commit from be27a1b2 to d7487775, or inferred it from the code. None was reproduced with a control or refuted: time ran out.
[Entry 2103](2103-operator-leads.md) settles those about the operator's commands, and [entry 2083](2083-scan-as-of-its-start.md) the last one.

| Lead | Evidence | Suspected cause |
|---|---|---|
| Live commands waited up to 167 s while 300,000 resumed devices drained 1.8 million waiting commands. | Two runs at a load average of 58 to 127 on 32 vCPUs. Both audits were clean. | With a full message cache, `PayloadReader` reads one message per turn, and a live command waits behind its device's backlog. |
| A Java 4.4 pattern consumer with `group.protocol=consumer` threw `UnsupportedVersionException`. | One history, in which its topic was created again repeatedly during a one-way link cut | The client had a topic id without a name, and OffsetFetch ends at version 9. |
| Groups read or committed nothing for 30 to 60 s after overlapping faults, and a static member got `UnreleasedInstanceIdException` for 59 s. | Several histories | A lost leave request, with `failover-extends-member-timeout` |
| DescribeConfigs may return an old value right after a change. | Reading; 233 cycles of changes did not show it. | `ConfigHandler` answers without a metadata barrier. |
| `joining-voter-withholds-vote` may need only one fault. | Reading | A leader loses power together with its last append to the new voter. |
| A repeated `accept-loss` for two nodes may be refused once one has recovered. | Not run | `DataLossRoutes.requireLostNode` |
| A repeated `user delete` that is still pending exits with 5. | Not repeated | |
| Health asks for the drain of a dead node that is already drained. | Not repeated | |
| `onelog local` does not start with the same options after `node remove`. | Not repeated | |
| A stale position may be stored in a topic that was created again. | Reading of d7487775 | `ConsumerMember` trusts an unacknowledged topic once a later one is acknowledged. |
| Obsolete outages may displace a session shard's real ones, and a restart may replay 300,000 heartbeats per shard. | Reading of 2e91d71e | `OutageHistory` removes outages only by count. |
| A will with a delay of 6 s was not published, although its device returned after 7.7 s. | One history, around a node's kill, at a load average above 130 | |
| A subscriber got the deletion of a retained message during its SUBSCRIBE, but not the message before it. Its final state was right. | Seen twice | |
