package io.onelog.kafka.site;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.SiteAffinity;
import io.onelog.kafka.cluster.SiteView;
import io.onelog.kafka.cluster.TopicDirectory;
import io.onelog.kafka.protocol.CompletionCounter;
import io.onelog.kafka.protocol.KafkaConnectionState;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.kafka.protocol.RequestRouter;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import java.time.Duration;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/**
 * Serves the Fetch requests of site ports on one I/O loop. The local in-sync replicas serve their
 * partitions. The leaders serve the others, and whatever a local replica could not answer.
 *
 * <p>With offloads, a partition that has moved to another node of the site gets an error now and
 * then, which makes the client refresh its metadata. Between those it is served, so a client that
 * stays advances.
 */
public final class FetchRouter implements RequestRouter {
  /** The node that answers the client's refresh must have learned of the move. */
  private static final Duration FIRST_REFUSAL_DELAY = Duration.ofMillis(200);

  private static final Duration REFUSAL_INTERVAL = Duration.ofSeconds(2);

  /** When a connection that fetches moved partitions is next refused. */
  private static final class RefusalSchedule implements KafkaConnectionState.Attachment {
    private boolean hadMovedPartition;
    private long dueNanos;

    boolean checkDue(boolean hasMovedPartition, long nowNanos) {
      if (!hadMovedPartition) {
        dueNanos = nowNanos + FIRST_REFUSAL_DELAY.toNanos();
      }
      hadMovedPartition = hasMovedPartition;
      if (!hasMovedPartition || nowNanos < dueNanos) {
        return false;
      }
      dueNanos = nowNanos + REFUSAL_INTERVAL.toNanos();
      return true;
    }
  }

  private final TopicDirectory directory;
  private final SiteAffinity affinity;
  private final SiteRouter mainLoopRouter;

  /** Null unless partitions are offloaded. */
  private final @Nullable TransferMonitor monitor;

  public FetchRouter(
      EventLoop loop,
      TopicDirectory directory,
      SiteAffinity affinity,
      SiteRouter mainLoopRouter,
      @Nullable FetchBalancer balancer) {
    this.monitor = balancer == null ? null : balancer.createMonitor(loop, directory);
    this.directory = directory;
    this.affinity = affinity;
    this.mainLoopRouter = mainLoopRouter;
  }

  @Override
  public void routeRequest(
      KafkaRequest request, ApiMessage body, Consumer<ApiMessage> localHandler) {
    if (!(body instanceof FetchRequestData fetch)
        || fetch.sessionEpoch() > 0
        || affinity.isIsolated()) {
      localHandler.accept(body);
    } else if (affinity.isMisdirected(request)) {
      request.respond(FetchParts.createRefusal(fetch));
    } else if (monitor != null && checkRefusalDue(request, fetch)) {
      splitFetch(request, fetch, (topic, query) -> !hasMoved(request, topic, query), localHandler);
    } else if (!FetchParts.hasPartition(fetch, (topic, query) -> !isLocal(topic, query))) {
      request.interceptResponse(
          response -> completeLocalFetch(request, fetch, (FetchResponseData) response));
      localHandler.accept(fetch);
    } else {
      splitFetch(request, fetch, (_, _) -> true, localHandler);
    }
  }

  private boolean checkRefusalDue(KafkaRequest request, FetchRequestData body) {
    return request
        .getClientState()
        .getAttachment(RefusalSchedule.class, RefusalSchedule::new)
        .checkDue(
            FetchParts.hasPartition(body, (topic, query) -> hasMoved(request, topic, query)),
            request.getLoop().getMonotonicNanos());
  }

  /**
   * Returns whether the site's clients should fetch the partition from another node: one to which
   * this node has offloaded it, or one that has the replica that this node lacks.
   */
  private boolean hasMoved(KafkaRequest request, FetchTopic topic, FetchPartition query) {
    StreamInfo stream = directory.findStream(topic);
    ShardInfo shard = stream == null ? null : stream.getShard(query.partition());
    if (stream == null || shard == null) {
      return false;
    }
    SiteView site = requireNonNull(directory.findSiteView(request));
    ShardId shardId = new ShardId(stream.id(), query.partition());
    int leaderId = directory.findLiveLeaderId(shard);
    int nodeId = affinity.getNodeId();
    int selectedId = site.selectLeaderId(shardId, shard, leaderId);
    if (selectedId == nodeId || selectedId == ShardInfo.NO_NODE) {
      return false;
    }
    // A replica that is catching up would forward the reads too, over a link that is full.
    return site.selectDefaultLeaderId(shardId, shard, leaderId) == nodeId
        || (!shard.isIntactIsrMember(nodeId)
            && (shard.isIntactIsrMember(selectedId) || !shard.replicas().contains(selectedId)));
  }

  /** This node also supplies the errors for an unknown partition and for another leader epoch. */
  private boolean isLocal(FetchTopic topic, FetchPartition query) {
    StreamInfo stream = directory.findStream(topic);
    ShardInfo shard = stream == null ? null : stream.getShard(query.partition());
    return shard == null
        || shard.isIntactIsrMember(affinity.getNodeId())
        || (query.currentLeaderEpoch() >= 0 && query.currentLeaderEpoch() != shard.leaderEpoch());
  }

  private void completeLocalFetch(
      KafkaRequest request, FetchRequestData body, FetchResponseData response) {
    if (FetchParts.hasLocalError(response)) {
      FetchParts parts = new FetchParts();
      parts.addLocalResults(response);
      repeatAtLeaders(request, body, parts, () -> respond(request, body, parts));
    } else {
      sendResponse(request, response);
    }
  }

  /** The partitions that {@code isServed} rejects get {@code NOT_LEADER_OR_FOLLOWER}. */
  private void splitFetch(
      KafkaRequest request,
      FetchRequestData body,
      BiPredicate<FetchTopic, FetchPartition> isServed,
      Consumer<ApiMessage> localHandler) {
    FetchRequestData local = FetchParts.copyPartitions(body, isServed.and(this::isLocal));
    FetchRequestData remote =
        FetchParts.copyPartitions(body, isServed.and((topic, query) -> !isLocal(topic, query)));
    int maxBytes = getMaxBytes(request, body);
    int localBytes = FetchParts.computeShareBytes(local, body, maxBytes);
    local.setMaxBytes(localBytes);
    remote.setMaxBytes(maxBytes - localBytes);

    FetchParts parts = new FetchParts();
    CompletionCounter completion = new CompletionCounter(() -> respond(request, body, parts));
    if (FetchParts.countPartitions(remote) < FetchParts.countPartitions(body)) {
      limitWait(local);
      limitWait(remote);
    }
    if (!local.topics().isEmpty()) {
      completion.startOperation();
      request.interceptResponse(
          response -> {
            parts.addLocalResults((FetchResponseData) response);
            repeatAtLeaders(request, local, parts, completion::completeOperation);
          });
      localHandler.accept(local);
    }
    if (remote.topics().isEmpty()) {
      completion.seal();
    } else {
      forwardFetch(request, remote, parts, completion::seal);
    }
  }

  private void repeatAtLeaders(
      KafkaRequest request, FetchRequestData local, FetchParts parts, Runnable onDone) {
    FetchRequestData failed = FetchParts.copyPartitions(local, parts::hasLocalError);
    if (failed.topics().isEmpty()) {
      onDone.run();
    } else {
      limitWait(failed.setMaxBytes(getMaxBytes(request, failed)));
      forwardFetch(request, failed, parts, onDone);
    }
  }

  private void forwardFetch(
      KafkaRequest request, FetchRequestData body, FetchParts parts, Runnable onDone) {
    new ForwardedFetch(
            mainLoopRouter,
            request,
            body,
            response -> {
              parts.addForwardedResults(response);
              onDone.run();
            })
        .start();
  }

  private void respond(KafkaRequest request, FetchRequestData body, FetchParts parts) {
    sendResponse(request, parts.createResponse(body, getMaxBytes(request, body)));
  }

  private void sendResponse(KafkaRequest request, FetchResponseData response) {
    if (monitor != null) {
      monitor.recordResponse(request.getOrigin(), response);
    }
    request.respond(response);
  }

  private static int getMaxBytes(KafkaRequest request, FetchRequestData body) {
    return Math.clamp(body.maxBytes(), 0, request.getResponseAllowanceBytes());
  }

  private static void limitWait(FetchRequestData part) {
    part.setMaxWaitMs(Math.min(part.maxWaitMs(), RequestSplitter.MAX_PARTIAL_FETCH_WAIT_MS));
  }
}
