package io.onelog.session.server.source;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.Stage;
import io.onelog.core.StageSampler;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataView;
import io.onelog.replication.Replica;
import io.onelog.replication.ReplicaManager;
import io.onelog.replication.VisibleRecords;
import io.onelog.session.SessionConfig;
import io.onelog.session.protocol.MessageSizes;
import io.onelog.session.protocol.SessionFrameBatcher;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.Poll;
import io.onelog.session.server.protocol.ReadFrame;
import io.onelog.session.server.protocol.Selection;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.stream.record.Decompressor;
import io.onelog.stream.server.shard.DeletionOffsetSource;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Answers polls and reads from this shard loop's replicas of stream shards. A stream that nobody
 * polls costs one hash lookup per commit.
 */
public final class SourceService {
  private record QueuedRead(Endpoint peer, ReadFrame.Read read) {}

  private final EventLoop loop;
  private final SessionConfig.Routing config;

  private final ReplicaManager replicas;
  private final LogScanner scanner;
  private final StreamSource.Context streamContext;
  private final RetainedReader retainedReader;
  private final TransactionNotifier transactionNotifier;
  private final SessionFrameBatcher<ReadFrame.Result> results;
  private final CoalescingTimer resultTimer;

  /** Each peer has at most {@code maxReadsInFlight} reads here, and those that have timed out. */
  private final Queue<QueuedRead> queuedReads = new ArrayDeque<>();

  private final Int2ObjectHashMap<StreamSource> sourcesByStreamId = new Int2ObjectHashMap<>();

  /** Creates the service and registers it with {@code messenger} and {@code replicas}. */
  public SourceService(
      Environment environment,
      SessionConfig sessionConfig,
      Messenger messenger,
      MetadataView metadataView,
      ReplicaManager replicas,
      Decompressor decompressor) {
    this.loop = environment.loop();
    this.config = sessionConfig.routing();

    this.replicas = replicas;
    KeyHashCache keyHashes =
        new KeyHashCache(
            sessionConfig.limits().messageCacheBytes()
                / 2
                / Math.max(1, messenger.getShardLoopCount()));
    scanner = new LogScanner(environment, config, metadataView, decompressor, keyHashes);
    StageSampler pollStage = new StageSampler(environment, Stage.DELIVERY_POLL);
    Counter pollReplies = environment.metrics().counter("onelog.session.polls.replies");
    streamContext =
        new StreamSource.Context(
            loop,
            config,
            metadataView,
            replicas,
            scanner,
            new PollWindow(config, environment),
            pollStage,
            (peer, reply) -> {
              pollStage.finishStage(peer, 0);
              pollReplies.increment();
              messenger.send(peer, reply);
            });
    retainedReader = new RetainedReader(metadataView, config.maxReplyBytes(), decompressor);
    results = new SessionFrameBatcher<>(messenger, ReadFrame.Reply::new);
    resultTimer = new CoalescingTimer(loop, Duration.ZERO, results::sendFrames);
    transactionNotifier = new TransactionNotifier(messenger, replicas);
    messenger.register(Poll.class, this::handlePoll);
    BudgetedJob readJob = new BudgetedJob(loop, this::handleNextRead);
    messenger.register(
        ReadFrame.class,
        (peer, frame) -> {
          frame.reads().forEach(read -> queuedReads.add(new QueuedRead(peer, read)));
          readJob.runSteps();
        });
    replicas.addCommitListener(this::scanCommittedRecords);
    AppendNotifier appendNotifier = new AppendNotifier(messenger, metadataView, decompressor);
    replicas.addAppendListener(
        (replica, records, recordCount) -> {
          StreamSource source = sourcesByStreamId.get(replica.getShardId().streamId());
          if (source != null) {
            appendNotifier.notifyPolls(source, replica, records, recordCount);
          }
        });
    metadataView.addListener(this::removeDeletedStreams);
  }

  /** Reports the progress of each poll once per {@code maxPollWait}. */
  public void onTick() {
    transactionNotifier.onTick();
    long nowNanos = loop.getMonotonicNanos();
    sourcesByStreamId.values().removeIf(source -> !source.checkDeadlines(nowNanos));
  }

  /** The polls of a stream with outcomes run until they end, and report its last records. */
  private void removeDeletedStreams(ClusterMetadata metadata) {
    IntPredicate isRemoved =
        streamId -> metadata.isStreamDeleted(streamId) && !metadata.isDeletedWithOutcomes(streamId);
    sourcesByStreamId.forEachInt(
        (streamId, source) -> {
          if (isRemoved.test(streamId)) {
            source.close();
          }
        });
    sourcesByStreamId.keySet().removeIfInt(isRemoved);
  }

  private void handlePoll(Endpoint peer, Poll poll) {
    sourcesByStreamId
        .computeIfAbsent(poll.streamId(), id -> new StreamSource(id, streamContext))
        .handlePoll(peer, poll);
  }

  private void scanCommittedRecords(List<Replica> committed) {
    int previousStreamId = -1;
    for (Replica replica : committed) {
      ShardId shardId = replica.getShardId();
      StreamSource source = sourcesByStreamId.get(shardId.streamId());
      if (source == null) {
        continue;
      }
      // A new leader may commit its predecessor's last records before it is ready.
      source.scanTail(shardId.index());
      if (replica.isLeader() && shardId.streamId() != previousStreamId) {
        previousStreamId = shardId.streamId();
        source.resumeScans();
      }
    }
  }

  private boolean handleNextRead() {
    QueuedRead next = queuedReads.poll();
    if (next != null) {
      handleRead(next.peer(), next.read());
    }
    return next != null;
  }

  private void handleRead(Endpoint peer, ReadFrame.Read read) {
    Replica replica = replicas.getReplica(read.source());
    if (replica != null && !read.selection().deletedStreamIds().isEmpty()) {
      sendResult(peer, read, findDeletionOffset(replica, read.selection().deletedStreamIds()));
    } else if (replica != null && retainedReader.isResponsible(replica, read.selection())) {
      readRetained(peer, read, replica);
    } else if (replica == null
        || !replica.canServeReads()
        || VisibleRecords.ofOriginals(replica).getEndOffset() <= read.selection().fromOffset()) {
      sendResult(peer, read, null);
    } else if (!read.allowsRemoteRead() && needsObjectStore(replica, read.selection())) {
      results.addItem(
          peer, new ReadFrame.Result(read.readId(), null, false, replica.getLocalStartOffset()), 0);
      resultTimer.request();
    } else {
      scanner.scanLog(
          replica, read.selection(), scanner.createBudget(), page -> sendResult(peer, read, page));
    }
  }

  private static boolean needsObjectStore(Replica replica, Selection selection) {
    return Math.max(selection.fromOffset(), VisibleRecords.ofOriginals(replica).getStartOffset())
        < replica.getLocalStartOffset();
  }

  private void readRetained(Endpoint peer, ReadFrame.Read read, Replica replica) {
    Consumer<Boolean> reply =
        isCurrent -> {
          if (isCurrent) {
            retainedReader.readMessages(
                replica,
                read.selection(),
                scanner.createBudget(),
                page -> sendResult(peer, read, page));
          } else {
            sendResult(peer, read, null);
          }
        };
    Selection.Retained scan = read.selection().retained();
    if (scan != null && !scan.probedTopics().isEmpty() && replica.isLeader()) {
      // No offset shows that a deposed leader has missed a removal.
      replica.confirmLeadership(reply::accept);
    } else {
      reply.accept(true);
    }
  }

  private static @Nullable MessagePage findDeletionOffset(
      Replica replica, List<Integer> streamIds) {
    if (!replica.canServeReads()
        || !replica.isStateCurrent()
        || !(replica.getStateMachine() instanceof DeletionOffsetSource shard)) {
      return null;
    }
    long offset = streamIds.stream().mapToLong(shard::getDeletionOffset).min().orElseThrow();
    return new MessagePage(replica.getShardId().index(), 0, offset, List.of());
  }

  private void sendResult(Endpoint peer, ReadFrame.Read read, @Nullable MessagePage page) {
    LongSummaryStatistics sizes =
        (page == null ? List.<SourceMessage>of() : page.messages())
            .stream()
                .mapToLong(message -> MessageSizes.estimateBytes(message.message()))
                .summaryStatistics();
    boolean isLarge = sizes.getMax() > config.maxReplyBytes();
    if (isLarge) {
      loop.getWorkBudget().exhaust();
    }
    if (isLarge && !read.allowsLargeMessage()) {
      results.addItem(peer, new ReadFrame.Result(read.readId(), null, true, 0), 0);
    } else {
      results.addItem(peer, new ReadFrame.Result(read.readId(), page, false, 0), sizes.getSum());
    }
    resultTimer.request();
  }
}
