/**
 * The messages between gateways and session shards, and between session shards and the stream
 * shards that they read. Messages are immutable; the sender and the receiver run on different event
 * loops.
 */
@NullMarked
package io.onelog.session.protocol;

import org.jspecify.annotations.NullMarked;
