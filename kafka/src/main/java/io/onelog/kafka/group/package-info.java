/**
 * The coordinator of classic consumer groups. Rebalances and heartbeats live in the memory of one
 * node; generations and offsets are saved in the controller, so another node can take over without
 * a rebalance. Everything runs on the node's main loop.
 */
@NullMarked
package io.onelog.kafka.group;

import org.jspecify.annotations.NullMarked;
