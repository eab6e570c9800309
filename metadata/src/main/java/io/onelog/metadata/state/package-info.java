/**
 * The controller's replicated state and the rules that change it. Applying the same log entries
 * gives the same state on every voter: nothing here reads a clock, a random source or the local
 * configuration. It belongs to the main loop.
 */
@NullMarked
package io.onelog.metadata.state;

import org.jspecify.annotations.NullMarked;
