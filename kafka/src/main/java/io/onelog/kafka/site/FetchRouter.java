package io.onelog.kafka.site;

import io.onelog.kafka.cluster.SiteAffinity;
import io.onelog.kafka.cluster.TopicDirectory;
import io.onelog.kafka.protocol.CompletionCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.kafka.protocol.RequestRouter;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import java.util.function.Consumer;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * Serves the Fetch requests of site ports on one I/O loop. The local in-sync replicas serve their
 * partitions. The leaders serve the others, and whatever a local replica could not answer.
 */
public final class FetchRouter implements RequestRouter {
  private final TopicDirectory directory;
  private final SiteAffinity affinity;
  private final SiteRouter mainLoopRouter;

  public FetchRouter(TopicDirectory directory, SiteAffinity affinity, SiteRouter mainLoopRouter) {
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
    } else if (fetch.topics().stream()
        .allMatch(topic -> topic.partitions().stream().allMatch(query -> isLocal(topic, query)))) {
      request.interceptResponse(
          response -> completeLocalFetch(request, fetch, (FetchResponseData) response));
      localHandler.accept(fetch);
    } else {
      splitFetch(request, fetch, localHandler);
    }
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
      request.respond(response);
    }
  }

  private void splitFetch(
      KafkaRequest request, FetchRequestData body, Consumer<ApiMessage> localHandler) {
    FetchRequestData local = FetchParts.copyPartitions(body, this::isLocal);
    FetchRequestData remote =
        FetchParts.copyPartitions(body, (topic, query) -> !isLocal(topic, query));
    int maxBytes = getMaxBytes(request, body);
    int localBytes =
        (int)
            ((long) maxBytes
                * FetchParts.countPartitions(local)
                / FetchParts.countPartitions(body));
    local.setMaxBytes(localBytes);
    remote.setMaxBytes(maxBytes - localBytes);

    FetchParts parts = new FetchParts();
    CompletionCounter completion = new CompletionCounter(() -> respond(request, body, parts));
    if (!local.topics().isEmpty()) {
      limitWait(local);
      limitWait(remote);
      completion.startOperation();
      request.interceptResponse(
          response -> {
            parts.addLocalResults((FetchResponseData) response);
            repeatAtLeaders(request, local, parts, completion::completeOperation);
          });
      localHandler.accept(local);
    }
    forwardFetch(request, remote, parts, completion::seal);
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
    mainLoopRouter.forwardFetch(
        request,
        body,
        response -> {
          parts.addForwardedResults(response);
          onDone.run();
        });
  }

  private static void respond(KafkaRequest request, FetchRequestData body, FetchParts parts) {
    request.respond(parts.createResponse(body, getMaxBytes(request, body)));
  }

  private static int getMaxBytes(KafkaRequest request, FetchRequestData body) {
    return Math.clamp(body.maxBytes(), 0, request.getResponseAllowanceBytes());
  }

  private static void limitWait(FetchRequestData part) {
    part.setMaxWaitMs(Math.min(part.maxWaitMs(), RequestSplitter.MAX_PARTIAL_FETCH_WAIT_MS));
  }
}
