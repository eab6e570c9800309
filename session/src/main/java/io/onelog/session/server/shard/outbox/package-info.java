/** Records events with the changes that they report, and forwards them to the event streams. */
@NullMarked
package io.onelog.session.server.shard.outbox;

import org.jspecify.annotations.NullMarked;
