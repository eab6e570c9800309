package io.onelog.server;

import io.onelog.core.codec.TypeId;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.loop.LoopCalls;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.service.MetadataService;
import io.onelog.transport.Endpoint;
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
 * device, the expiry of the node's {@link GatewayLease} replaces the confirmation. Confined to the
 * main loop.
 */
public final class AccessEnforcer {
  private static final Duration RESEND_INTERVAL = Duration.ofMillis(100);

  /**
   * Asks a node that has the users and rules of {@code accessVersion} to close {@code clientId}.
   */
  @TypeId(182)
  public record Request(long requestId, long accessVersion, @Nullable String clientId)
      implements Message {}

  /** Every loop of the sender has done what the request asked. */
  @TypeId(183)
  public record Confirmation(long requestId) implements Message {}

  /** A loop that applies users and rules. */
  private record Enforcer(EventLoop loop, Predicate<Request> handler) {}

  private record Call(
      Request request,
      Set<Integer> pendingIds,
      Cancellable resendTimer,
      Consumer<List<Integer>> callback) {}

  private final EventLoop loop;
  private final Messenger messenger;
  private final MetadataService service;
  private final MetadataClient metadata;
  private final GatewayLeaseMonitor leaseMonitor;
  private final List<Enforcer> enforcers = new ArrayList<>();
  private final Map<Long, Call> calls = new TreeMap<>();

  AccessEnforcer(
      EventLoop loop, Messenger messenger, MetadataService service, Duration failureTimeout) {
    this.loop = loop;
    this.messenger = messenger;
    this.service = service;
    metadata = service.getClient();
    leaseMonitor = new GatewayLeaseMonitor(loop, metadata, failureTimeout);
    messenger.register(Request.class, this::handleRequest);
    messenger.register(
        Confirmation.class, (peer, confirmation) -> confirmNode(confirmation.requestId(), peer));
  }

  /** {@code handler} returns whether all writes under the withdrawn access have an outcome. */
  void addGateway(EventLoop gatewayLoop, Predicate<Request> handler) {
    enforcers.add(new Enforcer(gatewayLoop, handler));
  }

  /** Adds a loop that applies users and rules, and has no MQTT connections. */
  void addLoop(EventLoop otherLoop) {
    enforcers.add(new Enforcer(otherLoop, _ -> true));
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
    long withdrawalNanos = loop.getMonotonicNanos() - withdrawalAge.toNanos();
    Runnable sender =
        () -> {
          pendingIds.removeIf(
              id -> clientId != null && leaseMonitor.hasLeaseExpired(id, withdrawalNanos));
          pendingIds.forEach(id -> messenger.send(Endpoint.ofNode(id), request));
          if (pendingIds.isEmpty()) {
            completeCall(request.requestId());
          }
        };
    calls.put(
        request.requestId(),
        new Call(request, pendingIds, loop.schedulePeriodic(RESEND_INTERVAL, sender), callback));
    loop.schedule(timeout, () -> completeCall(request.requestId()));
    sender.run();
  }

  /** Without the controller this node may not know all nodes, so it leaves itself pending. */
  private void confirmNode(long requestId, Endpoint peer) {
    Call call = calls.get(requestId);
    if (call != null
        && (peer.nodeId() != metadata.getNodeId() || metadata.isControllerReachable())) {
      call.pendingIds().remove(peer.nodeId());
      if (call.pendingIds().isEmpty()) {
        completeCall(requestId);
      }
    }
  }

  private void completeCall(long requestId) {
    Call call = calls.remove(requestId);
    if (call != null) {
      call.resendTimer().cancel();
      call.callback().accept(List.copyOf(call.pendingIds()));
    }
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
            if (!results.contains(false)) {
              messenger.send(peer, new Confirmation(request.requestId()));
            }
          });
    }
  }
}
