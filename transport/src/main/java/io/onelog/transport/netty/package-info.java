/**
 * The production event loop and sockets, on Netty's epoll loop. Sockets are registered with the
 * loop directly: a channel and its pipeline would cost about a kilobyte and several cache misses
 * per connection, and the state machines use neither.
 */
@NullMarked
package io.onelog.transport.netty;

import org.jspecify.annotations.NullMarked;
