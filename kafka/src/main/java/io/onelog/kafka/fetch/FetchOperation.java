package io.onelog.kafka.fetch;

import io.onelog.core.ShardId;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.LoopCalls;
import io.onelog.core.net.OutputBufferPool;
import io.onelog.kafka.cluster.Broker;
import io.onelog.kafka.cluster.ShardAccess;
import io.onelog.kafka.fetch.PartitionRead.Status;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.NodeEndpoint;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * One Fetch request on its I/O loop, from its arrival to its response. It proceeds in rounds: the
 * {@link LoopFetch} of each shard loop reads, and the request is then answered or waits.
 *
 * <p>A fetch that its {@link FetchPacer} delays sleeps without watching commits. Any other fetch is
 * answered as soon as it has records.
 *
 * <p>A partition without records tells the consumer that it has read everything. Its high watermark
 * therefore needs a confirmation of the leadership that began after the request arrived.
 */
final class FetchOperation {
  private static final int FIRST_VERSION_WITH_TOPIC_IDS = 13;
  private static final int FIRST_VERSION_WITH_LEADER_HINT = 16;

  private static final Duration MIN_BYTES_POLL_INTERVAL = Duration.ofMillis(20);

  private static final Duration MEMORY_POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration LEADER_POLL_INTERVAL = Duration.ofSeconds(2);

  /** How long a follower's disk may delay a consumer, which its leader can serve too. */
  private static final Duration FOLLOWER_READ_TIMEOUT = Duration.ofSeconds(6);

  private static final int MIN_QUEUED_RESPONSE_BYTES = 64 << 10;

  /** No stream has this id. */
  private static final int UNKNOWN_STREAM_ID = -1;

  private enum State {
    /** A round is in progress. */
    READING,
    /** The timer starts the next round. */
    SLEEPING,
    /** A change on a shard loop, or the timer, starts the next round. */
    WATCHING,
    AWAITING_PERMIT,
    ENDED
  }

  private enum Reconfirmation {
    NOT_STARTED,
    PENDING,
    ENDED
  }

  private final FetchContext context;
  private final KafkaRequest request;
  private final FetchRequestData body;
  private final List<PartitionRead> reads = new ArrayList<>();
  private final List<LoopFetch> parts = new ArrayList<>();

  /** The parts that found no records in their latest read, and so watch their shards. */
  private final List<LoopFetch> waitingParts = new ArrayList<>(0);

  /** The parts whose latest result may be out of date. */
  private final Set<LoopFetch> changedParts = new LinkedHashSet<>();

  private final FetchHistory history;
  private final LargeBatchAdmission largeBatches;
  private final long receivedNanos;
  private final long deadlineNanos;
  private final int maxBytes;
  private State state = State.SLEEPING;
  private Reconfirmation reconfirmation = Reconfirmation.NOT_STARTED;
  private @Nullable Cancellable timer;
  private @Nullable Cancellable leaderPollTimer;
  private int partitionCount;
  private int pendingPartCount;
  private int copiedBytes;
  private boolean isRoundReconfirmed;

  /** The bytes that the disk reads of the last round leave for cached records. */
  private Map<LoopFetch, Integer> reservedBytesByPart = Map.of();

  private boolean hasPermit;
  private boolean isPaced;
  private boolean isIsolated;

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
    this.history = request.getClientState().getAttachment(FetchHistory.class, FetchHistory::new);
    this.largeBatches = new LargeBatchAdmission(request);
  }

  void start() {

    LoopFetch[] partsByLoop = new LoopFetch[context.readers().getLoopCount()];
    body.topics().forEach(topic -> addReads(topic, partsByLoop));
    request.setCloseListener(this::end);
    long earliestNanos = history.getPacer().getEarliestResponseNanos();
    if (receivedNanos < Math.min(earliestNanos, deadlineNanos)) {
      isPaced = true;
      setTimer(earliestNanos);
    } else {
      startRound(maxBytes);
    }
  }

  /** Called on a shard loop. */
  int getResponseAllowanceBytes() {
    return request.getResponseAllowanceBytes();
  }

  /** Called on a shard loop. */
  OutputBufferPool getColdBuffers() {
    return context.coldFetches().getBuffers();
  }

  /** Called on the shard loop of {@code part}, which has read {@code sizeBytes}. */
  void reportResult(LoopFetch part, int sizeBytes, boolean isNodeIsolated) {
    context.loop().execute(() -> completePart(part, sizeBytes, isNodeIsolated));
  }

  /** Called on the shard loop of {@code part} after a commit or a change of the metadata. */
  void reportChange(LoopFetch part) {
    context.loop().execute(() -> handleChange(List.of(part)));
  }

  /** Called on any I/O loop. */
  void grantPermit() {
    context.loop().execute(this::readFromDisk);
  }

  private void addReads(FetchTopic topic, LoopFetch[] partsByLoop) {
    boolean hasTopicIds = request.getVersion() >= FIRST_VERSION_WITH_TOPIC_IDS;
    StreamInfo stream = context.directory().findStream(topic);
    long acceptedNanos = request.getClientState().getAcceptedAtNanos();
    ReplicaPreference preference = ReplicaPreference.fromRequest(request, body);
    boolean isReadCommitted = body.isolationLevel() == IsolationLevel.READ_COMMITTED.id();
    for (FetchPartition query : topic.partitions()) {
      int index = query.partition();
      ShardId shardId = new ShardId(stream == null ? UNKNOWN_STREAM_ID : stream.id(), index);
      boolean exists = stream != null && stream.getShard(index) != null;
      PartitionRead read =
          new PartitionRead(
              query,
              shardId,
              preference,
              largeBatches,
              isReadCommitted,
              acceptedNanos,
              receivedNanos);
      reads.add(read);
      if (!exists) {
        read.fail(
            stream == null && hasTopicIds
                ? Errors.UNKNOWN_TOPIC_ID
                : Errors.UNKNOWN_TOPIC_OR_PARTITION);
        continue;
      }
      int loopIndex = context.readers().getLoopIndex(shardId);
      if (partsByLoop[loopIndex] == null) {
        partsByLoop[loopIndex] = new LoopFetch(context.readers().getComponent(loopIndex), this);
        parts.add(partsByLoop[loopIndex]);
      }
      partsByLoop[loopIndex].getReads().add(read);
      partitionCount++;
    }
  }

  private void startRound(int cachedBytes) {
    startRound(parts, cachedBytes);
  }

  /**
   * Shares {@code cachedBytes} among the shard loops in proportion to their partitions, in addition
   * to {@link #reservedBytesByPart}.
   */
  private void startRound(List<LoopFetch> readParts, int cachedBytes) {
    cancelTimer();
    discardRecords();
    state = State.READING;
    changedParts.clear();
    isRoundReconfirmed = reconfirmation == Reconfirmation.ENDED || parts.isEmpty();
    waitingParts.removeAll(readParts);
    pendingPartCount = readParts.size();
    for (LoopFetch part : readParts) {
      int shareBytes =
          reservedBytesByPart.getOrDefault(part, 0)
              + (int) ((long) cachedBytes * part.getReads().size() / partitionCount);
      part.getReader().loop().execute(() -> part.startRead(shareBytes));
    }
    if (parts.isEmpty()) {
      evaluateRound();
    }
  }

  private void completePart(LoopFetch part, int sizeBytes, boolean isNodeIsolated) {
    isIsolated = isNodeIsolated;
    if (sizeBytes == 0) {
      waitingParts.add(part);
    } else {
      copiedBytes += sizeBytes;
      request.addMemoryBytes(sizeBytes);
      part.getReader().queuedBytes().addAndGet(-sizeBytes);
    }
    if (--pendingPartCount > 0) {
      return;
    }
    boolean hadPermit = hasPermit;
    hasPermit = false;
    if (state == State.ENDED) {
      stopWaitingParts();
      discardRecords();
    } else if (hadPermit && (copiedBytes > 0 || hasStatus(Status.COLD))) {
      respond();
    } else {
      cancelLeaderPoll();
      evaluateRound();
    }
    if (hadPermit) {
      context.coldFetches().releasePermit();
    }
  }

  /** Responds, starts the asynchronous work that a response needs, or goes on waiting. */
  private void evaluateRound() {
    boolean hasFailure = hasStatus(Status.FAILED) || hasStatus(Status.REDIRECTED);
    if (hasStatus(Status.COLD)) {
      reserveCachedBytes();
      discardRecords();
      state = State.AWAITING_PERMIT;
      scheduleLeaderPoll(
          listLeaderEpochs(),
          PartitionRead.anyMatches(reads, PartitionRead::isColdAtFollower),
          getNowNanos());
      context
          .coldFetches()
          .addFetch(this, reads.stream().mapToLong(PartitionRead::getLagRecords).sum());
    } else if (copiedBytes >= body.minBytes()
        || getNowNanos() >= deadlineNanos
        || hasFailure
        || hasBacklog()) {
      if (copiedBytes > 0 || hasFailure || isRoundReconfirmed) {
        respond();
      } else {
        startReconfirmation();
      }
    } else if (copiedBytes > 0) {
      // Polling for min_bytes is cheaper than measuring the same entries at every commit.
      discardRecords();
      state = State.SLEEPING;
      setTimer(getNowNanos() + MIN_BYTES_POLL_INTERVAL.toNanos());
    } else {
      setTimer(
          largeBatches.hasRefused()
              ? getNowNanos() + MEMORY_POLL_INTERVAL.toNanos()
              : deadlineNanos);
      watchShards();
    }
  }

  /**
   * A stalled disk may never end a read, so the consumer is sent to the leader's successor, or from
   * a follower to its leader.
   */
  private void scheduleLeaderPoll(
      List<Integer> initialEpochs, boolean isFollower, long startNanos) {
    Runnable poll =
        () -> {
          boolean isTimedOut =
              isFollower && getNowNanos() - startNanos >= FOLLOWER_READ_TIMEOUT.toNanos();
          if (!isTimedOut && listLeaderEpochs().equals(initialEpochs)) {
            scheduleLeaderPoll(initialEpochs, isFollower, startNanos);
          } else {
            respondWithError(Errors.NOT_LEADER_OR_FOLLOWER);
          }
        };
    leaderPollTimer = context.loop().schedule(LEADER_POLL_INTERVAL, poll);
  }

  private List<Integer> listLeaderEpochs() {
    return reads.stream()
        .map(read -> context.directory().getMetadata().getShard(read.getShardId()))
        .filter(Objects::nonNull)
        .map(ShardInfo::leaderEpoch)
        .toList();
  }

  /** Does not access {@link #reads}, which may belong to the shard loops. */
  private void respondWithError(Errors error) {
    end();
    FetchResponseData response = new FetchResponseData();
    for (FetchTopic topic : body.topics()) {
      FetchableTopicResponse topicResult = addTopicResult(response, topic);
      for (FetchPartition query : topic.partitions()) {
        PartitionData result =
            new PartitionData()
                .setPartitionIndex(query.partition())
                .setErrorCode(context.errors().recordError(error))
                .setHighWatermark(-1)
                .setRecords(MemoryRecords.EMPTY);
        topicResult.partitions().add(result);
      }
    }
    request.respond(response);
  }

  private static FetchableTopicResponse addTopicResult(
      FetchResponseData response, FetchTopic topic) {
    FetchableTopicResponse topicResult =
        new FetchableTopicResponse().setTopic(topic.topic()).setTopicId(topic.topicId());
    response.responses().add(topicResult);
    return topicResult;
  }

  /** Records that are committed meanwhile are sent without waiting for the outcome. */
  private void startReconfirmation() {
    if (reconfirmation == Reconfirmation.NOT_STARTED) {
      reconfirmation = Reconfirmation.PENDING;
      LoopCalls.awaitAll(
          context.loop(),
          parts,
          part -> part.getReader().loop(),
          (part, onDone) -> part.reconfirmLeaders(receivedNanos, onDone),
          () -> {
            reconfirmation = Reconfirmation.ENDED;
            handleChange(parts);
          });
    }
    watchShards();
  }

  private void watchShards() {
    state = State.WATCHING;
    if (!changedParts.isEmpty()) {
      startRound(List.copyOf(changedParts), maxBytes);
    }
  }

  private void handleChange(List<LoopFetch> newChangedParts) {
    changedParts.addAll(newChangedParts);
    if (state == State.WATCHING) {
      watchShards();
    }
  }

  /** Reserves up to half of the response for the cached records that this round has found. */
  private void reserveCachedBytes() {
    double fraction = Math.min(1, maxBytes / 2.0 / Math.max(1, copiedBytes));
    reservedBytesByPart = new HashMap<>();
    for (LoopFetch part : parts) {
      int sizeBytes = part.getReads().stream().mapToInt(PartitionRead::sizeInBytes).sum();
      reservedBytesByPart.put(part, (int) (fraction * sizeBytes));
    }
  }

  /** Starts a round in which the first cold partitions are read from disk. */
  private void readFromDisk() {
    if (state == State.ENDED) {
      context.coldFetches().releasePermit();
      return;
    }
    hasPermit = true;
    int remainingBytes =
        maxBytes - reservedBytesByPart.values().stream().mapToInt(Integer::intValue).sum();
    int remainingReadCount = context.config().maxColdPartitions();
    for (PartitionRead read : reads) {
      if (read.getStatus() == Status.COLD) {
        int readBytes = Math.min(remainingBytes, read.getMaxBytes());
        read.permitDiskRead(readBytes);
        remainingBytes -= readBytes;
        if (remainingBytes == 0 || --remainingReadCount == 0) {
          break;
        }
      }
    }
    startRound(remainingBytes);
  }

  /**
   * Applies the request's limits, which each shard loop may have exceeded by one batch. Records
   * that were read from disk come first, so that the read is not wasted.
   */
  private void trimRecords() {
    trimRecords(false, trimRecords(true, 0));
  }

  private int trimRecords(boolean isFromDisk, int initialBytes) {
    int sizeBytes = initialBytes;
    for (PartitionRead read : reads) {
      if (read.isFromDisk() == isFromDisk) {
        if (sizeBytes > 0
            && read.sizeInBytes() > Math.min(maxBytes - sizeBytes, read.getMaxBytes())) {
          read.discardRecords();
        }
        sizeBytes += read.sizeInBytes();
      }
    }
    (isFromDisk ? context.coldBytes() : context.cachedBytes()).increment(sizeBytes - initialBytes);
    return sizeBytes;
  }

  private void respond() {
    end();
    trimRecords();
    long recordCount = 0;
    for (PartitionRead read : reads) {
      recordCount += read.getRecordCount();
    }
    long nowNanos = getNowNanos();
    history.getPacer().recordResponse(context.config(), reads, nowNanos);
    if (history.countExhaustedFetch(recordCount == 0 && isIsolated)) {
      request.getClientState().requestRedirect();
    }

    FetchResponseData response = new FetchResponseData();
    Iterator<PartitionRead> remainingReads = reads.iterator();
    for (FetchTopic topic : body.topics()) {
      FetchableTopicResponse topicResult = addTopicResult(response, topic);
      for (int count = topic.partitions().size(); count > 0; count--) {
        PartitionRead read = remainingReads.next();
        PartitionData result =
            read.describeResult(context.errors(), request.getVersion(), recordCount == 0);
        addLeaderHint(
            response,
            result,
            context.directory().translateHint(request, read.getShardId(), read.getLeaderHint()));
        topicResult.partitions().add(result);
      }
    }
    if (isPaced && copiedBytes >= MIN_QUEUED_RESPONSE_BYTES) {
      // Paced responses are due together, and other clients are served between them.
      context.pacedResponses().addTask(() -> request.respond(response));
    } else {
      request.respond(response);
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
    return PartitionRead.anyMatches(reads, read -> read.getStatus() == status);
  }

  private boolean hasBacklog() {
    return PartitionRead.anyMatches(reads, PartitionRead::hasBacklog);
  }

  private void discardRecords() {
    if (copiedBytes > 0) {
      reads.forEach(PartitionRead::discardRecords);
      request.addMemoryBytes(-copiedBytes);
      copiedBytes = 0;
    }
  }

  /** Starts a round at {@code timeNanos} or at the deadline. */
  private void setTimer(long timeNanos) {
    long delayNanos = Math.max(0, Math.min(timeNanos, deadlineNanos) - getNowNanos());
    timer = context.loop().schedule(Duration.ofNanos(delayNanos), () -> startRound(maxBytes));
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void cancelLeaderPoll() {
    if (leaderPollTimer != null) {
      leaderPollTimer.cancel();
      leaderPollTimer = null;
    }
  }

  private void stopWaitingParts() {
    waitingParts.forEach(part -> part.getReader().loop().execute(part::stopWaiting));
    waitingParts.clear();
  }

  private void end() {
    if (state == State.AWAITING_PERMIT) {
      context.coldFetches().removeFetch(this);
    }
    state = State.ENDED;
    cancelLeaderPoll();
    cancelTimer();
    stopWaitingParts();
  }

  private long getNowNanos() {
    return context.loop().getMonotonicNanos();
  }
}
