package io.onelog.session.server.shard.connection;

import io.onelog.core.ShardId;
import io.onelog.metadata.StreamInfo;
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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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
  private final Map<Long, DueWill> dueWills;
  private final OperationLog log;
  private final FenceClient fences;
  private final UsedShardManager usedShards;
  private final Predecessors predecessors;
  private final Publication publication = new Publication();
  private final Map<String, WillTask> runningTasksByClientId = new HashMap<>();
  private final Queue<WillTask> tasksAwaitingMetadata = new ArrayDeque<>();

  /** The connection epochs of the wills that were due when {@link #accessVersion} took effect. */
  private final Set<Long> olderAccessEpochs = new HashSet<>();

  private long accessVersion = -1;
  private boolean closed;

  public WillPublisher(
      SessionShardContext context,
      SessionShardState state,
      OperationLog log,
      FenceClient fences,
      UsedShardManager usedShards,
      Predecessors predecessors) {
    this.predecessors = predecessors;
    this.fences = fences;
    this.usedShards = usedShards;
    this.context = context;
    this.state = state;
    dueWills = state.getEndedConnections().getDueWills();
    this.log = log;
  }

  int getRunningCount() {
    return runningTasksByClientId.size();
  }

  /** Publishes the wills that an earlier leader left due. */
  public void publishDueWills() {
    List.copyOf(dueWills.values()).forEach(will -> startWill(will, true));
  }

  /** Sets {@link DueWill#isUnconfirmed}, if connection {@code connectionEpoch} has a due will. */
  void markWill(long connectionEpoch, boolean isUnconfirmed) {
    DueWill will = dueWills.get(connectionEpoch);
    if (will != null && will.isUnconfirmed() != isUnconfirmed) {
      log.appendOperation(new SessionOperation.MarkWill(connectionEpoch, isUnconfirmed));
    }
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
    updateAccessVersion();
    log.appendOperations(
        List.of(
            new SessionOperation.TriggerWill(session.getSessionId()),
            new SessionOperation.SkipEpoch()));
    startWill(Objects.requireNonNull(dueWills.get(session.getConnectionEpoch())), false);
  }

  /** Returns whether a will is due that this leader has not checked against the current rules. */
  public boolean hasDueWillsUnderOlderAccess() {
    updateAccessVersion();
    return !olderAccessEpochs.isEmpty();
  }

  private void updateAccessVersion() {
    long latestVersion = context.metadataView().getMetadata().getAccessControl().version();
    if (accessVersion != latestVersion) {
      accessVersion = latestVersion;
      olderAccessEpochs.addAll(dueWills.keySet());
    }
  }

  /** Continues one will that has waited for up-to-date metadata, and returns whether it did. */
  boolean resumeNextWill() {
    if (tasksAwaitingMetadata.isEmpty() || !context.access().isUpToDate()) {
      return false;
    }
    tasksAwaitingMetadata.remove().publishWill();
    return true;
  }

  private boolean mayBelongToUnknownStream(@Nullable ShardId shard) {
    StreamInfo stream =
        shard == null ? null : context.metadataView().getMetadata().getStream(shard.streamId());
    return stream == null || stream.config().template().isCatchAll();
  }

  public void close() {
    closed = true;
  }

  /** Discards the due will of a connection, unless it has been sent to its stream shard. */
  void discardDueWill(long connectionEpoch) {
    DueWill will = dueWills.get(connectionEpoch);
    if (will == null) {
      return;
    }
    WillTask task = runningTasksByClientId.get(will.clientId());
    if (task == null || task.will.connectionEpoch() != connectionEpoch) {
      clearWill(will, List.of());
    } else if (!task.isSent) {
      task.completeTask();
    }
  }

  void discardDueWills(String clientId) {
    predecessors.listWills(clientId).forEach(will -> discardDueWill(will.connectionEpoch()));
  }

  /**
   * Runs {@code action} once the wills of {@code clientIds} that are being published are cleared.
   */
  void runAfterRunningWills(Iterator<String> clientIds, Runnable action) {
    while (clientIds.hasNext()) {
      WillTask task = runningTasksByClientId.get(clientIds.next());
      if (task != null) {
        task.callbacks.add(() -> runAfterRunningWills(clientIds, action));
        return;
      }
    }
    action.run();
  }

  private void startWill(DueWill will, boolean isInherited) {
    predecessors.addWill(
        will, new WillTask(will, state.getLastConnectionEpoch(), isInherited)::startTask);
  }

  private void clearWill(DueWill will, List<ShardId> openedShards) {
    olderAccessEpochs.remove(will.connectionEpoch());
    log.appendOperation(new SessionOperation.CompleteWill(will.connectionEpoch(), openedShards));
    state.getWillReservations().markClientChanged(will.clientId());
    usedShards.closeEndedSession(SessionIds.getWillId(will.connectionEpoch()));
    // Until this commit, a new leader would publish the will.
    log.runAfterCommit(() -> predecessors.removeWill(will));
  }

  /**
   * The publication of one will. A publish cannot be recalled, so it is sent only once the stream
   * shard has committed the opening of the will's session.
   */
  private final class WillTask {
    private final DueWill will;

    /** A committed epoch at which the will's connection had ended. */
    private final long endEpoch;

    /** Whether an earlier leader may have published the will. */
    private final boolean isInherited;

    private final List<ShardId> formerShards = new ArrayList<>(0);
    private final List<ShardId> openedShards = new ArrayList<>();
    private final List<Runnable> callbacks = new ArrayList<>();
    private boolean isSent;

    WillTask(DueWill will, long endEpoch, boolean isInherited) {
      this.isInherited = isInherited;
      this.will = will;
      this.endEpoch = endEpoch;
    }

    void startTask() {
      DueWill current = dueWills.get(will.connectionEpoch());
      if (current != null && current.isUnconfirmed()) {
        clearWill(will, List.of());
      } else if (current != null) {
        runningTasksByClientId.put(will.clientId(), this);
        log.runAfterCommit(this::publishWill);
      }
    }

    private boolean isDue() {
      return !closed && dueWills.containsKey(will.connectionEpoch());
    }

    private void publishWill() {
      if (!isDue()) {
        return;
      }
      PublishClient client = fences.getPublishClient();
      ShardId shard = selectShard(client.resolve(publication.setMessage(will.message())));
      long epoch = will.connectionEpoch();
      long willId = SessionIds.getWillId(epoch);
      if (!context.access().isUpToDate() && mayBelongToUnknownStream(shard)) {
        tasksAwaitingMetadata.add(this);
      } else if (shard == null) {
        handleOutcome(false);
      } else if (!client.hasCapacity(shard)) {
        client.awaitCapacity(shard, this::publishWill);
      } else if (!openedShards.contains(shard)) {
        openedShards.add(shard);
        fences.openSession(shard, willId, epoch, this::publishWill);
      } else {
        Session session = state.findSession(will.clientId());
        // A connected client may subscribe before the will is stored.
        if (session != null && (session.isConnected() || session.hasNoLocalSubscription())) {
          publication.setProperties(
              publication.getProperties().withPublisherId(session.getSessionId()));
        }
        publication.setSender(
            ClientKeys.computeClientKey(will.clientId()),
            ClientKeys.computeKeySuffix(will.clientId()),
            endEpoch);
        PublishListener listener =
            (_, outcome) -> {
              if (outcome == PublishOutcome.RETAINED_QUOTA_EXCEEDED) {
                isSent = false;
                context
                    .loop()
                    .schedule(context.config().timeouts().heartbeatInterval(), this::publishWill);
              } else if (outcome == PublishOutcome.KEY_MOVED) {
                isSent = false;
                formerShards.add(shard);
                publishWill();
              } else {
                handleOutcome(outcome == PublishOutcome.COMMITTED);
              }
            };
        isSent = client.publish(shard, publication, willId, epoch, WILL_PACKET_ID, listener, 0);
        if (!isSent) {
          handleOutcome(false);
        }
      }
    }

    /** Only the shard that had the key before a split recognizes an earlier leader's copy. */
    private @Nullable ShardId selectShard(@Nullable ShardId owner) {
      StreamInfo stream =
          owner == null || !isInherited
              ? null
              : context.metadataView().getMetadata().getStream(owner.streamId());
      if (owner == null || stream == null) {
        return owner;
      }
      return stream.getRouting().listAncestors(owner.index()).reversed().stream()
          .map(parent -> new ShardId(stream.id(), parent.index()))
          .filter(ancestor -> !formerShards.contains(ancestor))
          .findFirst()
          .orElse(owner);
    }

    private void handleOutcome(boolean published) {
      if (!closed) {
        (published ? context.metrics().publishedWills : context.metrics().droppedWills).increment();
        completeTask();
      }
    }

    void completeTask() {
      runningTasksByClientId.remove(will.clientId());
      clearWill(will, List.copyOf(openedShards));
      callbacks.forEach(log::runAfterCommit);
    }
  }
}
