package io.onelog.server;

import static io.onelog.core.codec.ClusterVersion.V4;

import io.onelog.core.codec.TypeId;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.loop.LoopCalls;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.service.MetadataService;
import io.onelog.server.WriteProgressReporter.Condition;
import io.onelog.transport.Endpoint;
import io.onelog.transport.GatewayMessage;
import io.onelog.transport.Message;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Has the nodes confirm that they enforce a committed withdrawal of access. Every gateway is asked,
 * because one that is cut off may hold a connection that its session shard has forgotten. A refused
 * connection is no confirmation, since a firewall in front of a running node refuses too. For a
 * device, the expiry of the node's {@link GatewayLease} replaces the confirmation. A {@link
 * WriteBarrier} covers the writes whose outcome no node can confirm, among them those of removed
 * nodes, which may still run. Confined to the main loop.
 */
public final class AccessEnforcer {
  private static final Duration RESEND_INTERVAL = Duration.ofMillis(100);
  private static final Duration START_BARRIER_INTERVAL = Duration.ofMillis(500);

  /**
   * Asks a node that has the users and rules of {@code accessVersion} to close {@code clientId}.
   */
  @TypeId(182)
  public record Request(long requestId, long accessVersion, @Nullable String clientId)
      implements Message {}

  /** Every loop of the sender has done what the request asked. */
  @TypeId(183)
  public record Confirmation(long requestId) implements GatewayMessage {}

  /** A loop that applies users and rules. */
  private record Enforcer(EventLoop loop, Predicate<Request> handler) {}

  private final EventLoop loop;
  private final Messenger messenger;
  private final MetadataService service;
  private final MetadataClient metadata;
  private final GatewayLeaseMonitor leaseMonitor;
  private final List<Enforcer> enforcers = new ArrayList<>();
  private final Map<Long, Call> calls = new TreeMap<>();
  private final VersionGate versionGate;
  private final boolean isGateway;
  private @Nullable WriteBarrier startBarrier;

  /** The number of removed nodes whose writes are known to have an outcome. */
  private int fencedNodeCount;

  AccessEnforcer(
      EventLoop loop,
      VersionGate versionGate,
      Messenger messenger,
      MetadataService service,
      Duration failureTimeout,
      boolean isGateway) {
    this.isGateway = isGateway;
    this.versionGate = versionGate;
    this.loop = loop;
    this.messenger = messenger;
    this.service = service;
    metadata = service.getClient();
    leaseMonitor = new GatewayLeaseMonitor(loop, metadata, failureTimeout);
    messenger.register(Request.class, this::handleRequest);
    messenger.register(
        Confirmation.class, (peer, confirmation) -> confirmNode(confirmation.requestId(), peer));
    messenger.register(WriteProgressReporter.Report.class, (_, report) -> handleReport(report));
    if (isGateway) {
      loop.execute(this::advanceStartBarrier);
    }
  }

  /** {@code handler} returns whether all writes under the withdrawn access have an outcome. */
  void addLoop(EventLoop otherLoop, Predicate<Request> handler) {
    enforcers.add(new Enforcer(otherLoop, handler));
  }

  /**
   * Has every gateway close the connections of {@code clientId} or, if that is null, has every node
   * confirm this node's users and rules. {@code callback} gets the ids of the nodes that have not
   * confirmed within {@code timeout}.
   *
   * @param withdrawalAge the time since the withdrawal was committed, or less
   */
  public void enforceAccess(
      @Nullable String clientId,
      Duration withdrawalAge,
      Duration timeout,
      Consumer<List<Integer>> callback) {
    ClusterMetadata image = metadata.getMetadata();
    Set<Integer> pendingIds = new TreeSet<>();
    image.getNodes().stream()
        .filter(node -> clientId == null || node.hasRole(NodeRole.GATEWAY))
        .forEach(node -> pendingIds.add(node.id()));
    pendingIds.add(metadata.getNodeId());
    Request request =
        new Request(
            loop.getRandom().nextLong(),
            clientId == null ? image.getAccessControl().version() : 0,
            clientId);
    Call call =
        new Call(request, pendingIds, loop.getMonotonicNanos() - withdrawalAge.toNanos(), callback);
    calls.put(request.requestId(), call);
    loop.schedule(timeout, call::complete);
    call.sendRequests();
  }

  /** Without the controller this node may not know all nodes, so it leaves itself pending. */
  private void confirmNode(long requestId, Endpoint peer) {
    Call call = calls.get(requestId);
    if (call != null
        && (peer.nodeId() != metadata.getNodeId() || metadata.isControllerReachable())
        && call.pendingIds.remove(peer.nodeId())) {
      call.checkProgress();
    }
  }

  private void handleReport(WriteProgressReporter.Report report) {
    if (startBarrier != null && startBarrier.getRequestId() == report.requestId()) {
      startBarrier.handleReport(report);
    }
    for (Call call : List.copyOf(calls.values())) {
      if (call.barrier != null && call.barrier.getRequestId() == report.requestId()) {
        call.barrier.handleReport(report);
        call.checkProgress();
      }
    }
  }

  private WriteBarrier createBarrier(Condition condition) {
    boolean isV4 = versionGate.isActive(V4);
    long incarnation = isV4 ? metadata.getMetadata().getIncarnation(metadata.getNodeId()) : 0;
    return new WriteBarrier(
        messenger,
        metadata,
        loop.getRandom().nextLong(),
        condition,
        incarnation,
        isV4 ? countRemovedNodes() : 0);
  }

  private int countRemovedNodes() {
    return metadata.getMetadata().getMembership().removedIds().size();
  }

  /** Repeats until the publishes of this node's earlier processes have an outcome. */
  private void advanceStartBarrier() {
    if (startBarrier == null && metadata.isUpToDate()) {
      startBarrier = createBarrier(Condition.NONE);
    }
    if (startBarrier != null) {
      startBarrier.sendQueries();
    }
    if (!isStartBarrierComplete()) {
      loop.schedule(START_BARRIER_INTERVAL, this::advanceStartBarrier);
    }
  }

  private boolean isStartBarrierComplete() {
    return startBarrier != null && startBarrier.isComplete();
  }

  /** Each loop runs its task after every metadata image that was forwarded before it. */
  private void handleRequest(Endpoint peer, Request request) {
    if (service.getEnforcedAccessVersion() >= request.accessVersion()) {
      LoopCalls.<Enforcer, Boolean>collectResults(
          loop,
          enforcers,
          Enforcer::loop,
          (enforcer, callback) -> callback.accept(enforcer.handler().test(request)),
          results -> {
            if (!results.contains(false)
                && (request.clientId() == null || !isGateway || isStartBarrierComplete())) {
              messenger.send(peer, new Confirmation(request.requestId()));
            }
          });
    }
  }

  /** One attempt of {@link #enforceAccess}. */
  private final class Call {
    private final Request request;
    private final Set<Integer> pendingIds;
    private final long withdrawalNanos;
    private final int removedNodeCount = countRemovedNodes();
    private final Consumer<List<Integer>> callback;
    private final Cancellable resendTimer;

    /** Null while a node may still send a write under the withdrawn access. */
    private @Nullable WriteBarrier barrier;

    Call(
        Request request,
        Set<Integer> pendingIds,
        long withdrawalNanos,
        Consumer<List<Integer>> callback) {
      this.request = request;
      this.pendingIds = pendingIds;
      this.withdrawalNanos = withdrawalNanos;
      this.callback = callback;
      resendTimer = loop.schedulePeriodic(RESEND_INTERVAL, this::sendRequests);
    }

    void sendRequests() {
      pendingIds.forEach(id -> messenger.send(Endpoint.ofNode(id), request));
      if (barrier != null) {
        barrier.sendQueries();
      }
      checkProgress();
    }

    void checkProgress() {
      boolean isForDevice = request.clientId() != null;
      if (isForDevice && pendingIds.isEmpty() && fencedNodeCount >= removedNodeCount) {
        barrier = null;
        complete();
      } else if (!pendingIds.stream()
          .allMatch(id -> isForDevice && leaseMonitor.hasLeaseExpired(id, withdrawalNanos))) {
        barrier = null;
      } else if (barrier == null) {
        barrier = createBarrier(new Condition(List.copyOf(pendingIds), !isForDevice));
        barrier.sendQueries();
      } else if (barrier.isComplete()) {
        fencedNodeCount = Math.max(fencedNodeCount, removedNodeCount);
        pendingIds.clear();
        complete();
      }
    }

    void complete() {
      if (calls.remove(request.requestId()) != null) {
        resendTimer.cancel();
        callback.accept(
            pendingIds.isEmpty() && barrier != null
                ? barrier.listPendingNodeIds()
                : List.copyOf(pendingIds));
      }
    }
  }
}
