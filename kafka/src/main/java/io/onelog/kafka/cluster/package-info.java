/**
 * This node's view of the cluster as Kafka clients see it: brokers, shard leaders, and who stands
 * in for a leader when a shard has no quorum. It also passes a request's partitions to their shard
 * loops.
 */
@NullMarked
package io.onelog.kafka.cluster;

import org.jspecify.annotations.NullMarked;
