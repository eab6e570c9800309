package io.onelog.session.server.shard.outbox;

import io.onelog.transport.Messenger;

/** What the outboxes of a shard loop share. */
public record EventServices(Messenger messenger, CommandCache commands, EventEncoder encoder) {}
