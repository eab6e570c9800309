package io.onelog.metadata.client;

import io.onelog.core.codec.TypeId;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.NodeInfo;
import io.onelog.transport.Endpoint;
import io.onelog.transport.GatewayMessage;
import io.onelog.transport.Message;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Delays the success of a command that changes topics or access, until each node has confirmed this
 * node's image or has been dead for so long that it no longer counts as up to date.
 */
public final class ImagePropagation {
  /** Asks for a {@link VersionReport}. */
  @TypeId(186)
  public record VersionQuery() implements Message {}

  /** The sender has published the image of {@code version} to its loops. */
  @TypeId(187)
  public record VersionReport(long version) implements GatewayMessage {}

  private record Waiter(long version, long deadlineNanos, Runnable callback) {}

  private static final Duration QUERY_INTERVAL = Duration.ofMillis(10);

  private final EventLoop loop;
  private final Duration localLease;
  private final Messenger messenger;
  private final MetadataView view;
  private final CoalescingTimer queryTimer;
  private final Map<Integer, Long> deathNanosByNodeId = new HashMap<>();
  private final Map<Integer, Long> versionsByNodeId = new HashMap<>();
  private final Queue<Waiter> waiters = new ArrayDeque<>();

  /** Shard leaders distrust a dead gateway, so they must also know of each death. */
  private long lastDeathVersion;

  ImagePropagation(EventLoop loop, MetadataConfig config, Messenger messenger, MetadataView view) {
    this.loop = loop;
    this.localLease = config.failureTimeout();
    this.messenger = messenger;
    this.view = view;
    queryTimer = new CoalescingTimer(loop, QUERY_INTERVAL, this::sendQueries);
    view.addListener(this::recordDeaths);
    messenger.register(
        VersionQuery.class,
        (peer, _) -> messenger.send(peer, new VersionReport(view.getMetadata().getVersion())));
    messenger.register(VersionReport.class, this::recordVersion);
  }

  /** Returns the consumer of the controller's result for {@code command}. */
  Consumer<CommandResult> wrapCallback(Command command, Consumer<CommandResult> callback) {
    boolean needsPropagation =
        command instanceof Command.ChangeAccess
            || command instanceof Command.UpdateStreamConfig
            || (command instanceof Command.CreateStream create && !create.validateOnly());
    return needsPropagation ? result -> delaySuccess(result, callback) : callback;
  }

  private void delaySuccess(CommandResult result, Consumer<CommandResult> callback) {
    if (result.isOk()) {
      long deadlineNanos = loop.getMonotonicNanos() + 3 * getLeaseNanos();
      waiters.add(
          new Waiter(
              view.getMetadata().getVersion(), deadlineNanos, () -> callback.accept(result)));
      queryTimer.request();
    } else {
      callback.accept(result);
    }
  }

  private void recordDeaths(ClusterMetadata image) {
    for (NodeInfo node : image.getNodes()) {
      if (node.alive()) {
        deathNanosByNodeId.remove(node.id());
      } else if (deathNanosByNodeId.putIfAbsent(node.id(), loop.getMonotonicNanos()) == null) {
        lastDeathVersion = image.getVersion();
      }
    }
  }

  private void recordVersion(Endpoint peer, VersionReport report) {
    versionsByNodeId.put(peer.nodeId(), report.version());
    completeWaiters();
  }

  private void sendQueries() {
    completeWaiters();
    if (!waiters.isEmpty()) {
      listPendingNodeIds(waiters.element()).stream()
          .filter(view.getMetadata()::isAlive)
          .forEach(id -> messenger.send(Endpoint.ofNode(id), new VersionQuery()));
      queryTimer.request();
    }
  }

  private void completeWaiters() {
    while (!waiters.isEmpty()
        && (loop.getMonotonicNanos() >= waiters.element().deadlineNanos()
            || listPendingNodeIds(waiters.element()).isEmpty())) {
      waiters.remove().callback().run();
    }
  }

  /** A deposed controller may renew a dead node's lease for one more failure timeout. */
  private List<Integer> listPendingNodeIds(Waiter waiter) {
    long nowNanos = loop.getMonotonicNanos();
    long leaseNanos = getLeaseNanos();
    long version = Math.max(waiter.version(), lastDeathVersion);
    return view.getMetadata().getNodes().stream()
        .map(NodeInfo::id)
        .filter(id -> versionsByNodeId.getOrDefault(id, 0L) < version)
        .filter(id -> nowNanos - deathNanosByNodeId.getOrDefault(id, nowNanos) < 2 * leaseNanos)
        .toList();
  }

  private long getLeaseNanos() {
    return view.getMetadata().getLongestLease(localLease).toNanos();
  }
}
