/**
 * The follower role: log matching, acknowledgments and snapshot installation. It belongs to the
 * node's main loop.
 */
@NullMarked
package io.onelog.replication.follower;

import org.jspecify.annotations.NullMarked;
