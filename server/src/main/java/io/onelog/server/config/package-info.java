/** Reads and validates a node's configuration. */
@NullMarked
package io.onelog.server.config;

import org.jspecify.annotations.NullMarked;
