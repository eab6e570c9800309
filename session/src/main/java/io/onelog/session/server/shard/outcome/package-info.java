/**
 * Finds the outcomes that no connection causes: commands without a subscriber, and offline expiry.
 */
@NullMarked
package io.onelog.session.server.shard.outcome;

import org.jspecify.annotations.NullMarked;
