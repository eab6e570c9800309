package io.onelog.kafka.site;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.KafkaCloseReason;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Lane;
import io.onelog.transport.Messenger;
import io.onelog.transport.PeerListener;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractResponse;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to other nodes' {@link ForwardedRequestServer}s. An attempt has no timeout, since
 * a JoinGroup may take minutes. It ends when its node is dead, restarted or disconnected, this node
 * is isolated, or the client has closed its connection. Confined to the main loop.
 */
public final class RequestForwarder implements PeerListener {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  /** Together these keep the responses to all fetches within the transport's queues. */
  private static final int MAX_FETCH_BYTES = 4 << 20;

  private static final int SHARED_FETCH_BYTES = 16 << 20;

  /** A fetch may exceed its equal share while it takes only a fraction of what is left of this. */
  private static final int SPARE_FETCH_BYTES = 48 << 20;

  private static final int SPARE_FETCH_DIVISOR = 8;

  private record Attempt(
      KafkaRequest request,
      ApiKeys api,
      int nodeId,
      long incarnation,
      int fetchBytes,
      Consumer<@Nullable AbstractResponse> callback) {
    Lane getLane() {
      return ForwardedRequest.getLane(api.id);
    }
  }

  private final Environment environment;
  private final EventLoop loop;
  private final ClusterView cluster;
  private final Messenger messenger;
  private final Map<Long, Attempt> attemptsById = new LinkedHashMap<>();
  private final Map<ApiKeys, Counter> counters = new EnumMap<>(ApiKeys.class);
  private long nextAttemptId;
  private int fetchCount;
  private long requestedFetchBytes;

  public RequestForwarder(Environment environment, ClusterView cluster) {
    this.environment = environment;
    this.loop = environment.loop();
    this.cluster = cluster;
    this.messenger = cluster.getMessenger();
    // A response for an earlier process of this node must match no attempt.
    this.nextAttemptId = loop.getRandom().nextLong();
    messenger.register(ForwardedRequest.Response.class, (_, response) -> handleResponse(response));
    messenger.register(ForwardedRequest.Refusal.class, (_, refusal) -> handleRefusal(refusal));
    cluster.registerRequestHandler(ForwardedRequest.ClientQuery.class, this::answerClientQuery);
    messenger.addListener(this);
    cluster.getClient().addListener(_ -> checkAttempts());
    loop.schedulePeriodic(CHECK_INTERVAL, this::checkAttempts);
  }

  /**
   * Returns the node to which a request for {@code targetId} can be sent now, or {@link
   * ShardInfo#NO_NODE}. While the link to the target is down, that is a random other node.
   */
  int findNextHop(int targetId) {
    if (cluster.ensureConnected(targetId)) {
      return targetId;
    }
    List<NodeInfo> relays =
        cluster.getMetadata().getLiveNodes(NodeRole.STORAGE).stream()
            .filter(
                node ->
                    node.id() != cluster.getNodeId()
                        && !node.descriptor().kafkaSitePorts().isEmpty()
                        && messenger.isConnected(node.id()))
            .toList();
    return relays.isEmpty()
        ? ShardInfo.NO_NODE
        : relays.get(loop.getRandom().nextInt(relays.size())).id();
  }

  /**
   * Sends {@code body} for {@code targetId} to {@code nodeId}. {@code callback} gets null if the
   * outcome is unknown, and never runs during this call.
   */
  void forwardRequest(
      KafkaRequest request,
      ApiMessage body,
      int targetId,
      int nodeId,
      Consumer<@Nullable AbstractResponse> callback) {
    ApiKeys api = ApiKeys.forId(body.apiKey());
    int fetchBytes = body instanceof FetchRequestData fetch ? limitFetch(fetch) : 0;
    counters
        .computeIfAbsent(
            api, _ -> environment.metrics().counter("onelog.kafka.forwarded", "api", api.name))
        .increment();
    long attemptId = nextAttemptId++;
    Attempt attempt =
        new Attempt(
            request,
            api,
            nodeId,
            cluster.getMetadata().getIncarnation(nodeId),
            fetchBytes,
            callback);
    attemptsById.put(attemptId, attempt);
    messenger.send(
        Endpoint.ofNode(nodeId),
        attempt.getLane(),
        new ForwardedRequest(
            attemptId,
            targetId,
            request.getPermissions().getPrincipal(),
            request.getClientId(),
            request.getClientHost(),
            request.getClientState().createCommitOrigin(0),
            loop.getMonotonicNanos() - request.getEarliestSendNanos(),
            api.id,
            request.getVersion(),
            MessageUtil.toByteBufferAccessor(body, request.getVersion()).buffer()));
  }

  /** Counts {@code fetch}, lowers its {@code maxBytes} to its share, and returns that. */
  private int limitFetch(FetchRequestData fetch) {
    long shareBytes =
        Math.max(
            SHARED_FETCH_BYTES / ++fetchCount,
            (SPARE_FETCH_BYTES - requestedFetchBytes) / SPARE_FETCH_DIVISOR);
    fetch.setMaxBytes(Math.clamp(fetch.maxBytes(), 0, (int) Math.min(MAX_FETCH_BYTES, shareBytes)));
    requestedFetchBytes += fetch.maxBytes();
    return fetch.maxBytes();
  }

  @Override
  public void onDisconnected(Endpoint peer) {
    // The responses of both lanes are late or lost.
    abandonAttempts(attempt -> peer.equals(Endpoint.ofNode(attempt.nodeId())));
  }

  @Override
  public void onBulkDisconnected(Endpoint peer) {
    abandonAttempts(
        attempt ->
            peer.equals(Endpoint.ofNode(attempt.nodeId())) && attempt.getLane() == Lane.BULK);
  }

  private void checkAttempts() {
    abandonAttempts(
        attempt ->
            attempt.request().isClosed()
                || cluster.isIsolated()
                || !cluster.getMetadata().isAlive(attempt.nodeId())
                || cluster.getMetadata().getIncarnation(attempt.nodeId()) != attempt.incarnation());
  }

  private void abandonAttempts(Predicate<Attempt> condition) {
    List<Long> attemptIds =
        attemptsById.entrySet().stream()
            .filter(entry -> condition.test(entry.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    for (long attemptId : attemptIds) {
      Attempt attempt = requireNonNull(removeAttempt(attemptId));
      if (messenger.isConnected(attempt.nodeId()) || attempt.nodeId() == cluster.getNodeId()) {
        messenger.send(
            Endpoint.ofNode(attempt.nodeId()),
            attempt.getLane(),
            new ForwardedRequest.ClientStatus(attemptId, true));
      }
      failAttempt(attempt);
    }
  }

  private void failAttempt(Attempt attempt) {
    if (attempt.api() == ApiKeys.OFFSET_COMMIT || attempt.api() == ApiKeys.TXN_OFFSET_COMMIT) {
      attempt.request().getClientState().replaceConnectionId(loop.getRandom().nextLong());
    }
    // The group coordinator may not have seen the image that has caused this.
    loop.execute(() -> attempt.callback().accept(null));
  }

  private @Nullable Attempt removeAttempt(long attemptId) {
    Attempt attempt = attemptsById.remove(attemptId);
    if (attempt != null && attempt.api() == ApiKeys.FETCH) {
      fetchCount--;
      requestedFetchBytes -= attempt.fetchBytes();
    }
    return attempt;
  }

  private void handleResponse(ForwardedRequest.Response response) {
    Attempt attempt = removeAttempt(response.attemptId());
    if (attempt != null) {
      // Decoded records are views of these bytes.
      ByteBuffer bytes =
          ByteBuffer.allocate(response.body().remaining()).put(response.body()).flip();
      attempt
          .callback()
          .accept(
              AbstractResponse.parseResponse(
                  attempt.api(), new ByteBufferAccessor(bytes), attempt.request().getVersion()));
    }
  }

  private void handleRefusal(ForwardedRequest.Refusal refusal) {
    Attempt attempt = removeAttempt(refusal.attemptId());
    if (attempt != null && refusal.closeDetail() != null) {
      attempt
          .request()
          .closeFromAnyLoop(KafkaCloseReason.REFUSED_BY_OTHER_NODE, refusal.closeDetail());
    } else if (attempt != null) {
      failAttempt(attempt);
    }
  }

  private void answerClientQuery(Endpoint peer, ForwardedRequest.ClientQuery query) {
    long attemptId = query.attemptId();
    Attempt attempt = attemptsById.get(attemptId);
    Consumer<Boolean> reporter =
        isAbandoned ->
            messenger.send(
                peer,
                new ForwardedRequest.ClientStatus(
                    attemptId, isAbandoned || !attemptsById.containsKey(attemptId)));
    if (attempt == null) {
      reporter.accept(true);
    } else if (attempt.api() == ApiKeys.TXN_OFFSET_COMMIT && !attempt.request().isForwarded()) {
      // Its admission has probed the client if that was needed.
      attempt.request().checkClosed(loop, reporter);
    } else {
      attempt.request().checkAbandoned(loop, reporter);
    }
  }
}
