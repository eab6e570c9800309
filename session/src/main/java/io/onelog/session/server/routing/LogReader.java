package io.onelog.session.server.routing;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.CommandSubmitter;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.session.SessionConfig;
import io.onelog.session.protocol.SessionFrameBatcher;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.ReadFrame;
import io.onelog.session.server.protocol.Selection;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.state.SubscriptionIndex;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import io.onelog.transport.PeerListener;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads committed records from stream shards on any node, with a limit on reads in flight. The
 * reads of backlog scans have their own queue, and at most half of that limit. A read is retried
 * until it succeeds; retries also try the followers, so that inboxes are delivered while a shard
 * has no leader. Reads that need the object store have a queue and a limit of their own.
 */
public final class LogReader {
  private record Attempt(ReadTask task, Endpoint replica, long deadlineNanos) {}

  private enum PermitState {
    RELEASED,
    REQUESTED,
    GRANTED,
    IN_USE
  }

  private static final int READ_OVERHEAD_BYTES = 48;

  private final EventLoop loop;
  private final VersionGate versionGate;
  private final SessionConfig config;
  private final Messenger messenger;
  private final MetadataView metadataView;
  private final SessionFrameBatcher<ReadFrame.Read> batcher;
  private final CoalescingTimer sendTimer;
  private final CoalescingTimer frameTimer;
  private final Counter reads;
  private final Counter retries;
  private final LogReadQueue waiting = new LogReadQueue(this::addTask);
  private final LogReadQueue waitingScans = new LogReadQueue(this::addTask);
  private final List<ReadTask> failed = new ArrayList<>();
  private final Map<Long, Attempt> attempts = new LinkedHashMap<>();
  private final ReadCache cache;
  private final LostShards lostShards;
  private final TransactionWatcher transactions;
  private final BacklogScanner scanner;
  private final SupersededMessageFilter supersededFilter;

  /** The reads that have met a large message. One of them at a time continues. */
  private final LogReadQueue waitingLarge = new LogReadQueue(this::addTask);

  private final LogReadQueue waitingRemote = new LogReadQueue(this::addTask);

  /** By source, an offset below which a replica has reported that it needs the object store. */
  private final Map<ShardId, Long> localStartOffsets = new HashMap<>();

  private final BudgetedJob sendJob;
  private final LargeReadPermit largeReadPermit;
  private final int maxReadsInFlight;
  private long lastReadId;
  private boolean wasLastReadScan;
  private PermitState permitState = PermitState.RELEASED;

  /** Creates the reader and registers it with {@code messenger} and {@code metadataView}. */
  public LogReader(
      Environment environment,
      SessionConfig config,
      Messenger messenger,
      MetadataView metadataView,
      CommandSubmitter controller,
      SubscriptionIndex index) {
    this.loop = environment.loop();
    versionGate = environment.getVersionGate();
    this.config = config;
    this.messenger = messenger;
    int loopCount = Math.max(1, messenger.getShardLoopCount());
    cache = new ReadCache(config.limits().messageCacheBytes() / 2 / loopCount, index);
    maxReadsInFlight = Math.ceilDiv(config.routing().maxReadsInFlight(), loopCount);
    largeReadPermit = environment.getShared(LargeReadPermit.class, LargeReadPermit::new);
    this.metadataView = metadataView;
    lostShards = new LostShards(metadataView, controller);
    supersededFilter = new SupersededMessageFilter(this, metadataView);
    transactions = new TransactionWatcher(loop, messenger, metadataView);
    // A reply to an earlier boot of this node must not match a read of this one.
    lastReadId = loop.getRandom().nextLong();
    batcher = new SessionFrameBatcher<>(messenger, ReadFrame::new);
    sendJob = new BudgetedJob(loop, this::startNextRead);
    sendTimer = new CoalescingTimer(loop, Duration.ZERO, sendJob::runSteps);
    scanner = new BacklogScanner(loop, index, this, sendTimer::request);
    frameTimer = new CoalescingTimer(loop, Duration.ZERO, batcher::sendFrames);
    reads = environment.metrics().counter("onelog.session.reads");
    retries = environment.metrics().counter("onelog.session.reads.retried");
    messenger.register(
        ReadFrame.Reply.class, (_, reply) -> reply.results().forEach(this::handleResult));
    messenger.addListener(
        new PeerListener() {
          @Override
          public void onDisconnected(Endpoint peer) {
            failAttempts(attempt -> attempt.replica().equals(peer));
          }
        });
    metadataView.addListener(
        metadata -> {
          // A stream may have been deleted, or have lost records.
          cache.clear();
          localStartOffsets
              .keySet()
              .removeIf(source -> metadata.isStreamDeleted(source.streamId()));
          failAttempts(attempt -> !metadata.isAlive(attempt.replica().nodeId()));
        });
  }

  public SupersededMessageFilter getSupersededFilter() {
    return supersededFilter;
  }

  /** A shard whose addition the controller has lost counts as deleted. */
  public boolean isSourceDeleted(ShardId source) {
    return metadataView.getMetadata().isStreamDeleted(source.streamId())
        || lostShards.isLost(source);
  }

  public LostShards getLostShards() {
    return lostShards;
  }

  /** Returns {@code message} with the expiry that applies to it now. */
  public SourceMessage resolveExpiry(ShardId source, SourceMessage message) {
    return message.withDefaultExpiry(metadataView.getMetadata().getStream(source.streamId()));
  }

  /** Returns {@link StreamConfig#UNLIMITED} if {@code streamId} has no default or is deleted. */
  public long getDefaultExpirySeconds(int streamId) {
    StreamInfo stream = metadataView.getMetadata().getStream(streamId);
    return stream == null ? StreamConfig.UNLIMITED : stream.config().messageExpirySeconds();
  }

  public TransactionWatcher getTransactions() {
    return transactions;
  }

  public ReadCache getCache() {
    return cache;
  }

  /**
   * Gives {@code callback} a page that covers at least the first offset of {@code selection}. A
   * deleted stream reads as empty. The callback never runs during this call, nor once {@code
   * isNeeded} is false. The queue is bounded by the callers: a few reads per connection.
   */
  public void readRecords(
      ShardId source,
      Selection selection,
      BooleanSupplier isNeeded,
      Consumer<MessagePage> callback) {

    readWithUnknownOutcomes(
        source, selection, isNeeded, page -> callback.accept(removeUnknownOutcomes(page)));
  }

  /**
   * As {@link #readRecords}, but a deleted record may be {@link SourceMessage#ofUnknownOutcome}.
   */
  public void readWithUnknownOutcomes(
      ShardId source,
      Selection selection,
      BooleanSupplier isNeeded,
      Consumer<MessagePage> callback) {
    addTask(new ReadTask(source, selection, isNeeded, callback, null, null, 0, false, false));
  }

  private static MessagePage removeUnknownOutcomes(MessagePage page) {
    return page.messages().stream().noneMatch(SourceMessage::hasUnknownOutcome)
        ? page
        : page.withMessages(
            page.messages().stream().filter(message -> !message.hasUnknownOutcome()).toList(),
            page.afterTopic());
  }

  /** Answers {@code search} from reads that it shares with other sessions, after this call. */
  public void searchBacklog(ShardId source, BacklogSearch search) {
    scanner.addSearch(source, search);
  }

  /**
   * Returns whether a read of {@code source} at {@code offset} is known to need the object store.
   */
  boolean isRemote(ShardId source, long offset) {
    return offset < localStartOffsets.getOrDefault(source, 0L);
  }

  /**
   * As {@link #readRecords}, and calls {@code onFailure} before each retry.
   *
   * @param splitter if not null, it replaces a read that turns out to need the object store
   */
  void readScanPage(
      ShardId source,
      Selection selection,
      BooleanSupplier isNeeded,
      Consumer<MessagePage> callback,
      Runnable onFailure,
      @Nullable Runnable splitter) {
    addTask(
        new ReadTask(
            source,
            selection,
            isNeeded,
            callback,
            onFailure,
            splitter,
            0,
            false,
            splitter == null));
  }

  /** Returns whether every node understands {@link Selection#levelMask}. */
  boolean canSelectLevels() {
    return versionGate.isActive(ClusterVersion.V6);
  }

  /** Repeats the reads that have failed or timed out. */
  public void onTick() {
    transactions.sendDueQueries();
    long nowNanos = loop.getMonotonicNanos();
    failAttempts(attempt -> nowNanos >= attempt.deadlineNanos());
    if (!failed.isEmpty()) {
      List<ReadTask> tasks = List.copyOf(failed);
      failed.clear();
      tasks.forEach(this::addTask);
    }
  }

  /** A task for several sessions is split, so that those with local records do not wait for it. */
  private void addTask(ReadTask task) {
    Runnable splitter = task.splitter();
    if (task.isRemote()
        || !isRemote(task.source(), task.selection().fromOffset())
        || !task.selection().selectsLogMessages()) {
      getQueue(task).addTask(task);
    } else if (splitter == null) {
      waitingRemote.addTask(task.asRemote());
    } else if (task.isNeeded().getAsBoolean()) {
      splitter.run();
    }
    sendTimer.request();
  }

  private LogReadQueue getQueue(ReadTask task) {
    if (task.isLarge()) {
      return waitingLarge;
    }
    if (task.isRemote()) {
      return waitingRemote;
    }
    return task.isScan() ? waitingScans : waiting;
  }

  private long countAttempts(Predicate<ReadTask> filter) {
    return attempts.values().stream().map(Attempt::task).filter(filter).count();
  }

  /** Scans and other reads alternate. No scan reads while the pages of others await processing. */
  private LogReadQueue selectNextQueue() {
    if (permitState == PermitState.GRANTED) {
      return waitingLarge;
    }
    boolean isScanNext =
        !waitingScans.isEmpty()
            && (waiting.isEmpty() || !wasLastReadScan)
            && scanner.isIdle()
            && 2 * countAttempts(task -> task.isScan() && !task.isRemote()) < maxReadsInFlight;
    return isScanNext ? waitingScans : waiting;
  }

  private boolean startNextRead() {
    if (permitState == PermitState.RELEASED && !waitingLarge.isEmpty()) {
      permitState = PermitState.REQUESTED;
      largeReadPermit.acquirePermit(
          loop,
          () -> {
            permitState = PermitState.GRANTED;
            sendTimer.request();
          });
    }
    LogReadQueue queue = selectNextQueue();
    long remoteAttemptCount = localStartOffsets.isEmpty() ? 0 : countAttempts(ReadTask::isRemote);
    if (queue.isEmpty() || attempts.size() - remoteAttemptCount >= maxReadsInFlight) {
      if (waitingRemote.isEmpty() || remoteAttemptCount >= maxReadsInFlight || !scanner.isIdle()) {
        return false;
      }
      queue = waitingRemote;
    }
    ReadTask task = queue.removeTask();
    wasLastReadScan = task.isScan();
    if (task.isNeeded().getAsBoolean()) {
      MessagePage cached = cache.findPage(task.source(), task.selection());
      if (cached == null) {
        sendRead(task, metadataView.getMetadata());
      } else {
        loop.getWorkBudget().charge(cached.messages().size());
        task.callback().accept(cached);
      }
    }
    if (permitState == PermitState.GRANTED) {
      finishLargeRead(task);
    }
    return true;
  }

  /** Releases the permit if {@code task} has held it. */
  private void finishLargeRead(ReadTask task) {
    if (task.isLarge()) {
      permitState = PermitState.RELEASED;
      largeReadPermit.releasePermit();
    }
  }

  private void sendRead(ReadTask task, ClusterMetadata metadata) {
    Selection selection = task.selection();
    reads.increment(task.attemptCount() == 0 ? 1 : 0);
    if (isSourceDeleted(task.source())) {
      task.callback()
          .accept(
              new MessagePage(
                  task.source().index(),
                  selection.fromOffset(),
                  selection.getFinalOffset(),
                  List.of()));
      return;
    }
    ShardInfo shard = metadata.getShard(task.source());
    if (shard == null) {
      lostShards.checkShard(task.source());
    }
    int nodeId = shard == null ? ShardInfo.NO_NODE : chooseReplica(shard, task.attemptCount());
    if (!metadata.isAlive(nodeId)) {
      retryLater(task);
      return;
    }
    Endpoint replica = messenger.getShardEndpoint(nodeId, task.source());
    long deadlineNanos = loop.getMonotonicNanos() + config.timeouts().requestTimeout().toNanos();
    if (task.isLarge()) {
      permitState = PermitState.IN_USE;
    }
    attempts.put(++lastReadId, new Attempt(task, replica, deadlineNanos));
    int wordCount = selection.offsets().length + selection.filter().words().length;
    batcher.addItem(
        replica,
        new ReadFrame.Read(lastReadId, task.source(), selection, task.isLarge(), task.isRemote()),
        READ_OVERHEAD_BYTES + (long) wordCount * Long.BYTES);
    frameTimer.request();
  }

  private static int chooseReplica(ShardInfo shard, int attemptCount) {
    return attemptCount == 0 && shard.hasLeader()
        ? shard.leaderId()
        : shard.replicas().get(attemptCount % shard.replicas().size());
  }

  private void handleResult(ReadFrame.Result result) {
    Attempt attempt = attempts.remove(result.readId());
    if (attempt == null) {
      return;
    }
    sendTimer.request();
    ReadTask task = attempt.task();
    finishLargeRead(task);
    MessagePage page = result.page();
    if (result.hasLargeMessage()) {
      waitingLarge.addTask(task.withAttempt(task.attemptCount(), true));
    } else if (result.localStartOffset() > 0) {
      localStartOffsets.merge(task.source(), result.localStartOffset(), Math::max);
      addTask(task);
    } else if (page == null) {
      retryLater(attempt.task());
    } else if (attempt.task().isNeeded().getAsBoolean()) {
      cache.putPage(attempt.task().source(), attempt.task().selection(), page);
      attempt.task().callback().accept(page);
    }
  }

  private void failAttempts(Predicate<Attempt> hasFailed) {
    for (Iterator<Attempt> iterator = attempts.values().iterator(); iterator.hasNext(); ) {
      Attempt attempt = iterator.next();
      if (hasFailed.test(attempt)) {
        iterator.remove();
        finishLargeRead(attempt.task());
        retryLater(attempt.task());
      }
    }
  }

  private void retryLater(ReadTask task) {
    retries.increment();
    // The permit for large messages must not wait for a store that has just failed.
    failed.add(task.withAttempt(task.attemptCount() + 1, task.isLarge() && !task.isRemote()));
    if (task.onScanFailure() != null) {
      task.onScanFailure().run();
    }
  }
}
