# Two initial storage nodes silently meant two replicas

**Found by** the tester of the operator's tools (a model). Three nodes formed with `cluster.initial_storage_nodes = 2`. CreateTopics with factor 3 created two replicas,
and with one node killed, 202 of 600 records were acknowledged.

**Cause.** `ClusterSettings.withInitialNodeCount` caps the cluster's replication factor, which cannot change later. The Kafka front end checks requests against the constant 3.

**Open** as `initial-nodes-lower-replication`. No fix was attempted: time ran out. Refusing the request would stop programs that work on such clusters.
The setting's documentation states its effect.

**Test.** `InitialNodeCountIT.shouldCreateRequestedReplicas` is expected to fail.
