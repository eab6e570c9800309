/** Assembles a node, its networks and its HTTP API into a process. */
@NullMarked
package io.onelog.server.process;

import org.jspecify.annotations.NullMarked;
