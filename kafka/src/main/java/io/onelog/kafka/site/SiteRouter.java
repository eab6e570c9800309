package io.onelog.kafka.site;

import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.cluster.SiteAffinity;
import io.onelog.kafka.protocol.AbandonedRequestCheck;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.kafka.protocol.RequestRouter;
import io.onelog.metadata.ShardInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * Has the leaders and coordinators serve the requests of site ports. It hides their failover from
 * the client: a part that fails is routed again, unless repeating it could do harm. Confined to the
 * main loop.
 */
public final class SiteRouter implements RequestRouter {
  /** How long a part waits for a node to serve it, during which its connection serves nothing. */
  private static final Duration MAX_WAIT_TIME = Duration.ofSeconds(2);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(20);

  private final EventLoop loop;
  private final ClusterView cluster;
  private final SiteAffinity affinity;
  private final RequestSplitter splitter;
  private final RequestForwarder forwarder;
  private final ErrorCounter errors;

  /** {@code coordinatorFinder} returns the node of a group id, or {@link ShardInfo#NO_NODE}. */
  public SiteRouter(
      EventLoop loop,
      ClusterView cluster,
      RequestForwarder forwarder,
      ToIntFunction<String> coordinatorFinder,
      ErrorCounter errors) {
    this.loop = loop;
    this.cluster = cluster;
    this.affinity = new SiteAffinity(cluster, cluster.getNodeId(), cluster::isIsolated);
    this.splitter = new RequestSplitter(cluster, coordinatorFinder);
    this.forwarder = forwarder;
    this.errors = errors;
  }

  @Override
  public void routeRequest(
      KafkaRequest request, ApiMessage body, Consumer<ApiMessage> localHandler) {
    boolean isHeartbeat = body instanceof HeartbeatRequestData || isConsumerHeartbeat(body);
    if (isHeartbeat && affinity.isMisdirected(request)) {
      request.respond(refuseRequest(request, body));
      return;
    }
    Map<Integer, ApiMessage> parts = cluster.isIsolated() ? Map.of() : splitter.splitRequest(body);
    if (Set.of(cluster.getNodeId()).containsAll(parts.keySet())) {
      localHandler.accept(body);
    } else {
      sendParts(request, parts, computeDeadlineNanos(body), request::respond);
    }
  }

  /** Returns false for a leave, which is whole, and which its client does not repeat. */
  private static boolean isConsumerHeartbeat(ApiMessage body) {
    return body instanceof ConsumerGroupHeartbeatRequestData heartbeat
        && heartbeat.memberEpoch() >= 0;
  }

  /** Fetches {@code body} from the leaders. Call it on the loop of {@code request}. */
  void forwardFetch(
      KafkaRequest request, FetchRequestData body, Consumer<FetchResponseData> callback) {
    EventLoop callerLoop = request.getLoop();
    loop.execute(
        () ->
            sendParts(
                request,
                splitter.splitRequest(body),
                computeDeadlineNanos(body),
                response ->
                    callerLoop.execute(() -> callback.accept((FetchResponseData) response))));
  }

  private long computeDeadlineNanos(ApiMessage body) {
    Duration wait =
        body instanceof FetchRequestData fetch
            ? Duration.ofMillis(Math.clamp(fetch.maxWaitMs(), 0, MAX_WAIT_TIME.toMillis()))
            : MAX_WAIT_TIME;
    return loop.getMonotonicNanos() + wait.toNanos();
  }

  private void sendParts(
      KafkaRequest request,
      Map<Integer, ApiMessage> parts,
      long deadlineNanos,
      Consumer<ApiMessage> callback) {
    List<ApiMessage> responses = new ArrayList<>();
    Consumer<ApiMessage> collector =
        response -> {
          responses.add(response);
          if (responses.size() == parts.size()) {
            responses.stream()
                .skip(1)
                .forEach(other -> RequestSplitter.mergeResponse(responses.getFirst(), other));
            callback.accept(responses.getFirst());
          }
        };
    parts.forEach((nodeId, part) -> sendPart(request, part, nodeId, deadlineNanos, collector));
  }

  private void sendPart(
      KafkaRequest request,
      ApiMessage part,
      int nodeId,
      long deadlineNanos,
      Consumer<ApiMessage> callback) {
    int hopId =
        nodeId == ShardInfo.NO_NODE || cluster.isIsolated()
            ? ShardInfo.NO_NODE
            : forwarder.findNextHop(nodeId);
    if (hopId == ShardInfo.NO_NODE) {
      retryPart(request, part, deadlineNanos, callback);
      return;
    }
    // A ConsumerGroupHeartbeat omits what its client has sent before, and is whole after an error.
    boolean isRepeatable = !AbandonedRequestCheck.isDestructive(part) && !isConsumerHeartbeat(part);
    forwarder.forwardRequest(
        request,
        part,
        nodeId,
        hopId,
        response -> {
          if (isRepeatable
              && (response == null
                  || response
                      .errorCounts()
                      .keySet()
                      .equals(Set.of(RequestSplitter.getMisdirectionError(part))))) {
            retryPart(request, part, deadlineNanos, callback);
          } else {
            callback.accept(response == null ? refuseRequest(request, part) : response.data());
          }
        });
  }

  private void retryPart(
      KafkaRequest request, ApiMessage part, long deadlineNanos, Consumer<ApiMessage> callback) {
    if (request.isClosed() || cluster.isIsolated() || loop.getMonotonicNanos() >= deadlineNanos) {
      callback.accept(refuseRequest(request, part));
    } else {
      loop.schedule(
          RETRY_INTERVAL,
          () -> sendParts(request, splitter.splitRequest(part), deadlineNanos, callback));
    }
  }

  private ApiMessage refuseRequest(KafkaRequest request, ApiMessage body) {
    errors.recordError(RequestSplitter.getMisdirectionError(body));
    return RequestSplitter.createRefusal(body, request.getVersion());
  }
}
