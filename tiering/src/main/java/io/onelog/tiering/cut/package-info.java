/**
 * Cuts: the state of the controller and of every shard at one instant, which a restore loads.
 *
 * <p>Every shard pauses its commits, the coordinator captures the controller, and the shards
 * resume. Nothing that follows the cut in one log was visible before all logs had reached it, so
 * nothing in the cut depends on anything outside it. No clock is involved.
 */
@NullMarked
package io.onelog.tiering.cut;

import org.jspecify.annotations.NullMarked;
