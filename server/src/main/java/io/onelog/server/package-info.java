/** Assembles the modules into one node, on real threads, sockets and files or on simulated ones. */
@NullMarked
package io.onelog.server;

import org.jspecify.annotations.NullMarked;
