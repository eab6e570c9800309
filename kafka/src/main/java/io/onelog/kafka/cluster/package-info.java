/**
 * This node's view of the cluster as Kafka clients see it: brokers, shard leaders, and who stands
 * in for a leader when a shard has no quorum. Everything runs on the node's main loop.
 */
@NullMarked
package io.onelog.kafka.cluster;

import org.jspecify.annotations.NullMarked;
