package io.onelog.kafka.fetch;

import io.onelog.core.ShardId;
import io.onelog.core.loop.Cancellable;
import io.onelog.kafka.cluster.Broker;
import io.onelog.kafka.cluster.ShardAccess;
import io.onelog.kafka.fetch.PartitionRead.Status;
import io.onelog.kafka.protocol.CompletionCounter;
import io.onelog.kafka.protocol.KafkaConnectionState;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.NodeEndpoint;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One Fetch request, from its arrival to its response.
 *
 * <p>A consumer that keeps up with a busy stream would fetch once per commit. So after a response
 * that held several records and left none behind, the connection's next fetch sleeps until the
 * pacing interval is over, without watching commits. Any other fetch is answered as soon as it has
 * records.
 *
 * <p>A response without records tells the consumer that it has read everything. Its high watermarks
 * therefore need a confirmation of the leadership that began after the request arrived.
 */
final class FetchOperation {
  private static final int FIRST_VERSION_WITH_TOPIC_IDS = 13;
  private static final int FIRST_VERSION_WITH_LEADER_HINT = 16;

  /** The consecutive empty responses after which an isolated node sends a consumer elsewhere. */
  private static final int MAX_EXHAUSTED_FETCHES = 3;

  private enum Reconfirmation {
    NOT_STARTED,
    PENDING,
    ENDED
  }

  private final FetchContext context;
  private final KafkaRequest request;
  private final FetchRequestData body;
  private final List<PartitionRead> reads = new ArrayList<>();
  private final long receivedNanos;
  private final long deadlineNanos;
  private final int maxBytes;
  private @Nullable Cancellable timer;
  private boolean closed;
  private Reconfirmation reconfirmation = Reconfirmation.NOT_STARTED;
  private boolean awaitsReconfirmation;

  FetchOperation(FetchContext context, KafkaRequest request, FetchRequestData body) {
    this.context = context;
    this.request = request;
    this.body = body;
    long waitMs = Math.clamp(body.maxWaitMs(), 0, context.config().maxWait().toMillis());
    this.receivedNanos = getNowNanos();
    this.deadlineNanos = receivedNanos + Duration.ofMillis(waitMs).toNanos();
    this.maxBytes =
        Math.clamp(
            body.maxBytes(),
            0,
            Math.min(context.config().maxResponseBytes(), request.getResponseAllowanceBytes()));
    boolean hasTopicIds = request.getVersion() >= FIRST_VERSION_WITH_TOPIC_IDS;
    Errors unknownTopic = hasTopicIds ? Errors.UNKNOWN_TOPIC_ID : Errors.UNKNOWN_TOPIC_OR_PARTITION;
    KafkaConnectionState client = request.getClientState();
    for (FetchTopic topic : body.topics()) {
      StreamInfo stream =
          hasTopicIds
              ? context.cluster().findStream(topic.topicId())
              : context.cluster().findStream(topic.topic());
      topic
          .partitions()
          .forEach(
              query ->
                  reads.add(new PartitionRead(query, stream, unknownTopic, client, receivedNanos)));
    }
  }

  void start() {
    request.setCloseListener(this::cancel);
    long earliestNanos = request.getClientState().getEarliestFetchResponseNanos();
    if (getNowNanos() < Math.min(earliestNanos, deadlineNanos)) {
      setTimer(earliestNanos);
    } else {
      evaluate();
    }
  }

  List<ShardId> getShardIds() {
    return reads.stream().map(PartitionRead::getShardId).filter(Objects::nonNull).toList();
  }

  /** Responds, starts the asynchronous work that a response needs, or goes on waiting. */
  void evaluate() {
    int sizeBytes = inspectPartitions();
    if (reads.stream().anyMatch(read -> read.findUnconfirmedLeader() != null)) {
      stopWaiting();
      confirmLeaders(
          PartitionRead::findUnconfirmedLeader,
          () -> {
            if (!closed) {
              evaluate();
            }
          });
    } else if (hasStatus(Status.BEYOND_END)) {
      stopWaiting();
      confirmLogEnds();
    } else if (hasStatus(Status.COLD)) {
      stopWaiting();
      context.coldFetches().addFetch(this);
    } else if (sizeBytes >= body.minBytes()
        || getNowNanos() >= deadlineNanos
        || hasStatus(Status.FAILED)
        || hasBacklog()) {
      if (sizeBytes > 0 || hasStatus(Status.FAILED) || reconfirmation == Reconfirmation.ENDED) {
        stopWaiting();
        respond();
      } else {
        awaitReconfirmation();
      }
    } else if (sizeBytes > 0 && context.config().pacingInterval().isPositive()) {
      // Polling for min_bytes is cheaper than measuring the same entries at every commit.
      stopWaiting();
      setTimer(getNowNanos() + context.config().pacingInterval().toNanos());
    } else {
      context.waiters().addFetch(this);
      setTimer(deadlineNanos);
    }
  }

  /** Reads the cold partitions and responds. The caller has taken a permit for this fetch. */
  void readFromDisk() {
    CompletionCounter completion =
        new CompletionCounter(
            () -> {
              respondIfOpen();
              context.coldFetches().releasePermit();
            });
    inspectPartitions();
    int remainingBytes = maxBytes;
    int remainingReadCount = context.config().maxColdPartitions();
    for (PartitionRead read : reads) {
      if (read.getStatus() == Status.COLD) {
        int readBytes = Math.min(remainingBytes, read.getMaxBytes());
        completion.startOperation();
        read.readFromDisk(readBytes, completion::completeOperation);
        remainingBytes -= readBytes;
        if (remainingBytes == 0 || --remainingReadCount == 0) {
          break;
        }
      }
    }
    completion.seal();
  }

  /** Records that are committed meanwhile are sent without waiting for the outcome. */
  private void awaitReconfirmation() {
    context.waiters().addFetch(this);
    awaitsReconfirmation = true;
    if (reconfirmation == Reconfirmation.NOT_STARTED) {
      reconfirmation = Reconfirmation.PENDING;
      confirmLeaders(
          read -> read.findLeaderToReconfirm(context.confirmations(), receivedNanos),
          () -> {
            reconfirmation = Reconfirmation.ENDED;
            if (awaitsReconfirmation) {
              evaluate();
            }
          });
    }
  }

  private void confirmLeaders(
      Function<PartitionRead, @Nullable Replica> selector, Runnable onDone) {
    CompletionCounter completion = new CompletionCounter(onDone);
    for (PartitionRead read : reads) {
      Replica leader = selector.apply(read);
      if (leader != null) {
        completion.startOperation();
        context.confirmations().confirmLeadership(leader, completion::completeOperation);
      }
    }
    completion.seal();
  }

  private void confirmLogEnds() {
    CompletionCounter completion = new CompletionCounter(this::respondIfOpen);
    for (PartitionRead read : reads) {
      if (read.getStatus() == Status.BEYOND_END) {
        completion.startOperation();
        read.confirmLogEnd(completion::completeOperation);
      }
    }
    completion.seal();
  }

  /** Shares {@code maxBytes} among the partitions in request order, and returns the bytes used. */
  private int inspectPartitions() {
    int sizeBytes = 0;
    // Records that were read from disk come first, so that the read is not wasted.
    for (PartitionRead read : reads) {
      if (read.isFromDisk()) {
        read.inspectLog(context, maxBytes - sizeBytes, sizeBytes == 0);
        sizeBytes += read.sizeInBytes();
      }
    }
    for (PartitionRead read : reads) {
      if (!read.isFromDisk()) {
        read.inspectLog(context, maxBytes - sizeBytes, sizeBytes == 0);
        sizeBytes += read.sizeInBytes();
      }
    }
    return sizeBytes;
  }

  private void respondIfOpen() {
    if (!closed) {
      inspectPartitions();
      respond();
    }
  }

  /** Must follow {@link #inspectPartitions} within one loop task. */
  private void respond() {
    long recordCount = 0;
    for (PartitionRead read : reads) {
      recordCount += read.getRecordCount();
      (read.isFromDisk() ? context.coldBytes() : context.cachedBytes())
          .increment(read.sizeInBytes());
    }
    // A single record suggests a client that awaits each one, which pacing would only slow down.
    boolean isPaced = recordCount > 1 && !hasBacklog();
    request
        .getClientState()
        .setEarliestFetchResponseNanos(
            isPaced ? getNowNanos() + context.config().pacingInterval().toNanos() : 0);
    redirectIfExhausted(recordCount);
    long confirmedSinceNanos =
        recordCount == 0 ? receivedNanos : request.getClientState().getAcceptedAtNanos();

    FetchResponseData response = new FetchResponseData();
    Iterator<PartitionRead> remainingReads = reads.iterator();
    for (FetchTopic topic : body.topics()) {
      FetchableTopicResponse topicResult =
          new FetchableTopicResponse().setTopic(topic.topic()).setTopicId(topic.topicId());
      response.responses().add(topicResult);
      for (int count = topic.partitions().size(); count > 0; count--) {
        PartitionRead read = remainingReads.next();
        PartitionData result = read.describeResult(context, confirmedSinceNanos);
        addLeaderHint(response, result, read.getLeaderHint());
        topicResult.partitions().add(result);
      }
    }
    request.respond(response);
  }

  /** Sends away a consumer that has read all that an isolated node has, as more may exist. */
  private void redirectIfExhausted(long recordCount) {
    KafkaConnectionState client = request.getClientState();
    boolean isExhausted = recordCount == 0 && context.cluster().isIsolated();
    int exhaustedCount = isExhausted ? client.getExhaustedFetchCount() + 1 : 0;
    client.setExhaustedFetchCount(exhaustedCount % MAX_EXHAUSTED_FETCHES);
    if (exhaustedCount == MAX_EXHAUSTED_FETCHES) {
      client.requestRedirect();
    }
  }

  private void addLeaderHint(
      FetchResponseData response, PartitionData result, ShardAccess.@Nullable LeaderHint hint) {
    if (hint == null || request.getVersion() < FIRST_VERSION_WITH_LEADER_HINT) {
      return;
    }
    Broker leader = hint.leader();
    result.currentLeader().setLeaderId(leader.id()).setLeaderEpoch(hint.leaderEpoch());
    if (response.nodeEndpoints().find(leader.id()) == null) {
      response
          .nodeEndpoints()
          .add(
              new NodeEndpoint()
                  .setNodeId(leader.id())
                  .setHost(leader.host())
                  .setPort(leader.port())
                  .setRack(leader.rack()));
    }
  }

  private boolean hasStatus(Status status) {
    for (PartitionRead read : reads) {
      if (read.getStatus() == status) {
        return true;
      }
    }
    return false;
  }

  private boolean hasBacklog() {
    return reads.stream().anyMatch(PartitionRead::hasBacklog);
  }

  /** Evaluates this fetch at {@code timeNanos} or its deadline, unless a timer is already set. */
  private void setTimer(long timeNanos) {
    if (timer == null) {
      Duration delay = Duration.ofNanos(Math.min(timeNanos, deadlineNanos) - getNowNanos());
      timer =
          context
              .loop()
              .schedule(
                  delay,
                  () -> {
                    timer = null;
                    evaluate();
                  });
    }
  }

  private void stopWaiting() {
    awaitsReconfirmation = false;
    context.waiters().removeFetch(this);
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void cancel() {
    closed = true;
    stopWaiting();
    context.coldFetches().removeFetch(this);
  }

  private long getNowNanos() {
    return context.loop().getMonotonicNanos();
  }
}
