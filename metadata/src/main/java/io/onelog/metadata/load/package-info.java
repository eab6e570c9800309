/**
 * Measures each node's delays, disk and traffic, reports them to the voters, and finds slow nodes.
 * Measurements stay in memory; only the decisions that follow from them are replicated.
 */
@NullMarked
package io.onelog.metadata.load;

import org.jspecify.annotations.NullMarked;
