package io.onelog.session.server.shard.connection;

import io.onelog.core.ShardId;
import io.onelog.session.protocol.ClientKeys;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.DueWill;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionIds;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.stream.client.FenceClient;
import io.onelog.stream.client.PublishClient;
import io.onelog.stream.client.PublishListener;
import io.onelog.stream.client.PublishOutcome;
import io.onelog.stream.mapping.Publication;
import java.util.List;
import java.util.Objects;

/**
 * Publishes due wills, once each. A will is committed as due, published, and cleared. It is
 * published as the only QoS 2 message of a session of its own, so the stream shard drops a new
 * leader's repetition. That repetition also makes the stream shard ignore the deposed leader, whose
 * copy therefore cannot land after the next connection's messages.
 */
public final class WillPublisher {
  private static final int WILL_PACKET_ID = 1;

  private final SessionShardContext context;
  private final SessionShardState state;
  private final OperationLog log;
  private final FenceClient fences;
  private final UsedShardManager usedShards;
  private final ClientTaskQueue tasks;
  private final Publication publication = new Publication();
  private boolean closed;

  public WillPublisher(
      SessionShardContext context,
      SessionShardState state,
      OperationLog log,
      FenceClient fences,
      UsedShardManager usedShards,
      ClientTaskQueue tasks) {
    this.tasks = tasks;
    this.fences = fences;
    this.usedShards = usedShards;
    this.context = context;
    this.state = state;
    this.log = log;
  }

  /** Publishes the wills that an earlier leader left due. */
  public void publishDueWills() {
    List.copyOf(state.getDueWills().values()).forEach(this::startWill);
  }

  /**
   * Makes the will of {@code session} due, and publishes it once that is committed. A will that the
   * rules no longer allow is discarded.
   */
  void triggerWill(Session session) {
    String topic = Objects.requireNonNull(session.getWill()).message().topic();
    if (!context.access().canPublish(session, topic)) {
      context.metrics().unauthorizedWills.increment();
      log.appendOperation(new SessionOperation.DiscardWill(session.getSessionId()));
      return;
    }
    log.appendOperations(
        List.of(
            new SessionOperation.TriggerWill(session.getSessionId()),
            new SessionOperation.SkipEpoch()));
    startWill(Objects.requireNonNull(state.getDueWills().get(session.getConnectionEpoch())));
  }

  public void close() {
    closed = true;
  }

  private void startWill(DueWill will) {
    // A committed epoch at which the will's connection had ended.
    long endEpoch = state.getLastConnectionEpoch();
    tasks.addTask(
        will.clientId(),
        onComplete -> log.runAfterCommit(() -> publishWill(will, endEpoch, onComplete)));
  }

  private void publishWill(DueWill will, long endEpoch, Runnable onComplete) {
    if (closed) {
      return;
    }
    PublishClient client = fences.getPublishClient();
    ShardId shard = client.resolve(publication.setMessage(will.message()));
    if (shard == null) {
      completeWill(will, List.of(), false, onComplete);
      return;
    }
    if (!client.hasCapacity(shard)) {
      client.awaitCapacity(shard, () -> publishWill(will, endEpoch, onComplete));
      return;
    }
    publication.setSender(ClientKeys.computeClientKey(will.clientId()), endEpoch);
    long epoch = will.connectionEpoch();
    long willId = SessionIds.getWillId(epoch);
    fences.openSession(shard, willId, epoch, () -> {});
    PublishListener listener =
        (_, outcome) ->
            completeWill(will, List.of(shard), outcome == PublishOutcome.COMMITTED, onComplete);
    if (!client.publish(shard, publication, willId, epoch, WILL_PACKET_ID, listener, 0)) {
      completeWill(will, List.of(shard), false, onComplete);
    }
  }

  private void completeWill(
      DueWill will, List<ShardId> openedShards, boolean published, Runnable onComplete) {
    if (closed) {
      return;
    }
    (published ? context.metrics().publishedWills : context.metrics().droppedWills).increment();
    log.appendOperation(new SessionOperation.CompleteWill(will.connectionEpoch(), openedShards));
    usedShards.closeEndedSession(SessionIds.getWillId(will.connectionEpoch()));
    log.runAfterCommit(onComplete);
  }
}
