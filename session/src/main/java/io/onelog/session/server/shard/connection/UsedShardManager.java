package io.onelog.session.server.shard.connection;

import io.onelog.core.ShardId;
import io.onelog.session.protocol.SessionEvent;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.state.EndedSession;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.stream.client.FenceClient;
import io.onelog.stream.protocol.ConnectionEpochs;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Opens and closes sessions' QoS 2 state in stream shards. A shard is committed as used before it
 * is opened, so that it is always closed in the end, and as open before a gateway learns of it, so
 * that every later connection releases packet ids there.
 */
public final class UsedShardManager {
  private final SessionShardState state;
  private final OperationLog log;
  private final FenceClient fences;
  private final Predecessors predecessors;

  public UsedShardManager(
      SessionShardState state, OperationLog log, FenceClient fences, Predecessors predecessors) {
    this.predecessors = predecessors;
    this.state = state;
    this.log = log;
    this.fences = fences;
  }

  public void handleUseShard(Attachment attachment, ShardId shard) {
    Session session = attachment.session;
    if (session.getOpenShards().contains(shard)) {
      replyAfterCommit(attachment);
      return;
    }
    long epoch = session.getConnectionEpoch();
    log.appendOperation(new SessionOperation.UseShard(session.getSessionId(), shard, false));
    log.runAfterCommit(
        () ->
            fences.openSession(
                shard, session.getSessionId(), epoch, () -> markShardOpen(attachment, shard)));
  }

  /** The current connection stays fenced, so that none of its writes follows a refused one. */
  public void reopenShards(Session session) {
    long fence = ConnectionEpochs.getExcludingFence(session.getConnectionEpoch());
    for (ShardId shard : session.getOpenShards()) {
      fences.openSession(shard, session.getSessionId(), fence, () -> {});
    }
  }

  /** Finishes the work that an earlier leader left. */
  public void closeEndedSessions() {
    Set<Long> sessionIds = new LinkedHashSet<>(state.getEndedSessions().keySet());
    state
        .getEndedConnections()
        .getDrains()
        .values()
        .forEach(drain -> sessionIds.remove(drain.sessionId()));
    sessionIds.forEach(this::closeEndedSession);
  }

  /** Closes the used shards, if any, of a session whose end has just been logged. */
  void closeEndedSession(long sessionId) {
    EndedSession ended = state.getEndedSessions().get(sessionId);
    if (ended != null) {
      log.runAfterCommit(() -> closeShards(ended, 0));
    }
  }

  /**
   * As {@link #closeEndedSession}, unless a close could fence the session's last QoS 2 publishes.
   */
  void closeUnlessDraining(String clientId, long sessionId) {
    if (state.getEndedSessions().containsKey(sessionId)
        && !predecessors.isSessionDraining(clientId, sessionId)) {
      closeEndedSession(sessionId);
    }
  }

  public void close() {
    fences.cancel();
  }

  private void markShardOpen(Attachment attachment, ShardId shard) {
    if (attachment.isActive()) {
      log.appendOperation(
          new SessionOperation.UseShard(attachment.session.getSessionId(), shard, true));
      replyAfterCommit(attachment);
    }
  }

  private void replyAfterCommit(Attachment attachment) {
    log.runAfterCommit(
        () -> attachment.channel.sendEvent(new SessionEvent.ShardOpened(attachment.connectionId)));
  }

  private void closeShards(EndedSession ended, int shardIndex) {
    if (shardIndex == ended.usedShards().size()) {
      log.appendOperation(new SessionOperation.CompleteClose(ended.sessionId()));
    } else {
      fences.closeSession(
          ended.usedShards().get(shardIndex),
          ended.sessionId(),
          () -> closeShards(ended, shardIndex + 1));
    }
  }
}
