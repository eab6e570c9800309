/**
 * The durable identity of a node's data directory: which cluster it belongs to, and whether it is
 * the directory that the node used last. It belongs to the main loop.
 */
@NullMarked
package io.onelog.metadata.identity;

import org.jspecify.annotations.NullMarked;
