/**
 * The messages between writers and shard leaders, and their packed layouts. Each flyweight is owned
 * by one thread.
 */
@NullMarked
package io.onelog.stream.protocol;

import org.jspecify.annotations.NullMarked;
