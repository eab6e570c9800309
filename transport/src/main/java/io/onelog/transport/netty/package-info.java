/** The production event loop and sockets, on Netty. */
@NullMarked
package io.onelog.transport.netty;

import org.jspecify.annotations.NullMarked;
