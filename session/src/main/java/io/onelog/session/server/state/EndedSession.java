package io.onelog.session.server.state;

import io.onelog.core.ShardId;
import java.util.List;

/** A session that is gone, but whose QoS 2 state may still exist in {@code usedShards}. */
public record EndedSession(long sessionId, List<ShardId> usedShards) {}
