package io.onelog.server.admin;

import static java.util.Objects.requireNonNull;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.ControllerSizes;
import io.onelog.metadata.GroupDirectory;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.clock.ClockSynchronizer;
import io.onelog.metadata.service.MetadataService;
import io.onelog.replication.Replica;
import io.onelog.session.server.shard.leader.SessionAdministration;
import io.onelog.session.server.shard.leader.SessionShard;
import io.onelog.session.server.shard.listing.SessionLister;
import io.onelog.stream.protocol.ShardBatch;
import io.onelog.stream.server.shard.ProduceResult;
import io.onelog.tiering.restore.StreamRestorer;
import io.onelog.transport.Messenger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers the queries that reach this node. Confined to the main loop. */
public final class QueryServer {
  private static final int GROUP_PAGE_BYTES = 128 << 10;
  private static final int MAX_ANSWER_BYTES = Messenger.MAX_MESSAGE_BYTES / 2;

  /** Reports wait for as long as a shard loop is stuck. */
  private static final int MAX_WAITING_REPORTS = 4096;

  private static final RecordCodec<QueryResult> CODEC = RecordCodec.of(QueryResult.class);
  private static final QueryResult NO_CONTROLLER =
      new QueryResult.Unavailable("the controller did not answer");
  private static final QueryResult NOT_LEADER =
      new QueryResult.Unavailable("the shard's leader is changing");

  private final EventLoop loop;
  private final MetadataService metadata;
  private final ClockSynchronizer clock;
  private final @Nullable StorageAccess storage;
  private final @Nullable RetentionMonitor retention;
  private final LoadSampler loadSampler;
  private final List<Consumer<QueryResult>> reportCallbacks = new ArrayList<>();
  private final VersionGate versionGate;
  private @Nullable LinkMonitor linkMonitor;

  /**
   * Creates the server.
   *
   * @param storage null on a node without the storage role, as is {@code retention}
   */
  public QueryServer(
      Environment environment,
      MetadataService metadata,
      ClockSynchronizer clock,
      @Nullable StorageAccess storage,
      @Nullable RetentionMonitor retention,
      @Nullable Path dataDirectory) {
    this.loop = environment.loop();
    this.versionGate = environment.getVersionGate();
    this.metadata = metadata;
    this.clock = clock;
    this.storage = storage;
    this.retention = retention;
    this.loadSampler =
        new LoadSampler(
            environment.getVersionGate().getBuild(), environment.metrics(), dataDirectory);
  }

  /** Starts answering the queries that {@code messenger} receives. */
  public void register(Messenger messenger) {
    linkMonitor = new LinkMonitor(loop, messenger, metadata.getClient());
    messenger.register(
        Query.Envelope.class,
        (peer, envelope) ->
            answerQuery(
                envelope.query(),
                answer ->
                    messenger.send(
                        peer, new QueryResult.Envelope(envelope.queryId(), limitSize(answer)))));
  }

  /** Clients decide the size of groups and sessions, and an oversized message stops the node. */
  private static QueryResult limitSize(QueryResult answer) {
    int sizeBytes = CODEC.measureBytes(answer, ClusterVersion.NEWEST);
    return sizeBytes <= MAX_ANSWER_BYTES
        ? answer
        : new QueryResult.Unknown(
            "the answer has %d bytes, and the limit is %d".formatted(sizeBytes, MAX_ANSWER_BYTES));
  }

  private void answerQuery(Query query, Consumer<QueryResult> callback) {
    if (query instanceof Query.ReportNode) {
      requestReport(callback);
    } else if (storage == null) {
      callback.accept(new QueryResult.Unavailable("the node has no storage role"));
    } else {
      answerStorageQuery(storage, query, callback);
    }
  }

  private static void restoreStream(
      @Nullable StreamRestorer restorer,
      Query.RestoreStream query,
      Consumer<QueryResult> callback) {
    if (restorer == null) {
      callback.accept(
          new QueryResult.StreamRestored(
              CommandResult.createFailure(
                  CommandResult.Status.NOT_FOUND,
                  "the cluster has no object store, and so no backup"),
              0,
              List.of()));
    } else {
      restorer.restoreStream(
          query.name(),
          query.streamId(),
          outcome ->
              callback.accept(
                  new QueryResult.StreamRestored(
                      outcome.result(), outcome.timeMillis(), outcome.emptyShardIndexes())));
    }
  }

  private void answerStorageQuery(
      StorageAccess storage, Query query, Consumer<QueryResult> callback) {
    Consumer<QueryResult> loopCallback = result -> loop.execute(() -> callback.accept(result));
    switch (query) {
      case Query.ListGroups list when list.allowsStaleGroups() -> callback.accept(listGroups(list));
      case Query.ListGroups list ->
          metadata
              .getClient()
              .submit(
                  new Command.Barrier(),
                  result -> callback.accept(result.isOk() ? listGroups(list) : NO_CONTROLLER));
      case Query.ApplySessionAction action ->
          storage.executeOnOwner(
              action.shardId(), owner -> applySessionAction(owner, action, loopCallback));
      case Query.ListSessions list ->
          storage.executeOnOwner(list.shardId(), owner -> listSessions(owner, list, loopCallback));
      case Query.ConfirmEventSettings confirm ->
          storage.executeOnOwner(
              confirm.shardId(), owner -> owner.confirmEventSettings(confirm, loopCallback));
      case Query.AcceptSpanLoss loss ->
          storage.executeOnOwner(
              loss.shardId(), owner -> loopCallback.accept(owner.acceptSpanLoss(loss)));
      case Query.RestoreStream restore ->
          restoreStream(storage.streamRestorer(), restore, callback);
      case Query.ProbeLog _ -> storage.logProbe().probeLog(callback);
      case Query.RemoveRetained remove -> RetainedRemoval.removeMessages(storage, remove, callback);
      case Query.AppendBatch append
          when append.sentAtMillis()
              < loop.getClock().getEarliestMillis() - ShardBatch.MAX_CLOCK_LAG_MILLIS ->
          callback.accept(
              new QueryResult.Unavailable("the request was delayed, or its node's time is behind"));
      case Query.AppendBatch append
          when append.accessVersion()
              < metadata.getClient().getMetadata().getAccessControl().version() ->
          callback.accept(
              new QueryResult.Unavailable("the request's node has older users or rules"));
      case Query.AppendBatch append ->
          storage.executeOnOwner(
              append.shardId(), owner -> appendBatch(owner, append, loopCallback));
      case Query.ReadRecords read -> {
        StreamInfo stream = metadata.getClient().getMetadata().getStream(read.streamId());
        if (stream == null || stream.isInternal()) {
          callback.accept(new QueryResult.Unavailable("the leader does not know the stream"));
        } else {
          new RecordScan(storage, stream, read, loopCallback).readNextShard();
        }
      }
      case Query.ReportNode _ -> throw new IllegalArgumentException("query=" + query);
    }
  }

  /** Queries that arrive while a sample is being taken share it, which bounds the threads. */
  private void requestReport(Consumer<QueryResult> callback) {
    if (reportCallbacks.size() >= MAX_WAITING_REPORTS) {
      callback.accept(new QueryResult.Unavailable("too many reports are in progress"));
      return;
    }
    reportCallbacks.add(callback);
    if (reportCallbacks.size() == 1) {
      Thread.startVirtualThread(
          () -> {
            LoadSample load = loadSampler.takeSample();
            loop.execute(() -> sampleStorage(load));
          });
    }
  }

  private void sampleStorage(LoadSample load) {
    if (storage == null) {
      sendReport(RetentionReport.EMPTY, load, StorageSample.mergeSamples(List.of()));
    } else {
      storage.takeSample(
          sample -> sendReport(requireNonNull(retention).createReport(sample), load, sample));
    }
  }

  private void sendReport(RetentionReport retentionReport, LoadSample load, StorageSample sample) {
    QueryResult report =
        new QueryResult.NodeReport(
            metadata.getClient().isControllerReachable(),
            metadata.isVoterLagging(),
            sample.hasStalledRead(),
            sample.isReplaying(),
            metadata.getVoterVersion(),
            metadata.getClient().getDiskStatus(),
            clock.getReport(),
            sample.replicas(),
            sample.incompleteShardIds(),
            retentionReport,
            load,
            metadata.getIncompatibleNodes(),
            linkMonitor == null || !versionGate.isActive(ClusterVersion.V4)
                ? Map.of()
                : linkMonitor.measureCutLinks());
    reportCallbacks.forEach(callback -> callback.accept(report));
    reportCallbacks.clear();
  }

  private QueryResult listGroups(Query.ListGroups query) {
    MetadataClient client = metadata.getClient();
    if (client.getIncarnation() == 0) {
      return new QueryResult.Unavailable(
          "the node has not received the groups from the controller");
    }
    Iterator<GroupInfo> groups = selectGroups(client.getGroups(), query).iterator();
    List<QueryResult.GroupReport> page = new ArrayList<>();
    long sizeBytes = 0;
    while (groups.hasNext() && sizeBytes < GROUP_PAGE_BYTES) {
      GroupInfo group = groups.next();
      page.add(describeGroup(group));
      sizeBytes += ControllerSizes.measureGroup(group, client.getMetadata()).getTotalBytes();
    }
    return new QueryResult.Groups(page, groups.hasNext());
  }

  private static List<GroupInfo> selectGroups(GroupDirectory directory, Query.ListGroups query) {
    String groupId = query.groupId();
    String afterGroupId = query.afterGroupId();
    if (groupId != null) {
      return Stream.ofNullable(directory.getGroup(groupId)).toList();
    }
    return afterGroupId == null ? directory.getGroups() : directory.listGroupsAfter(afterGroupId);
  }

  private QueryResult.GroupReport describeGroup(GroupInfo group) {
    Map<ShardId, Long> offsets = new TreeMap<>();
    ClusterMetadata image = metadata.getClient().getMetadata();
    for (StreamInfo stream : group.listStreams(image)) {
      for (int index = 0; index < stream.getShardCount(); index++) {
        offsets.put(new ShardId(stream.id(), index), -1L);
      }
    }
    group
        .offsets()
        .forEach(
            (shardId, committed) ->
                offsets.put(
                    shardId,
                    Math.max(-1, committed.raiseToBase(image.getBaseOffset(shardId)).offset())));
    return new QueryResult.GroupReport(
        group.groupId(),
        group.membership().generation(),
        group.membership().members().stream()
            .map(m -> new QueryResult.MemberReport(m.memberId(), m.clientId(), m.clientHost()))
            .toList(),
        group.protection(),
        offsets);
  }

  private static void applySessionAction(
      ShardLoopAccess owner, Query.ApplySessionAction query, Consumer<QueryResult> callback) {
    Replica replica = owner.findLeader(query.shardId());
    SessionAdministration sessions =
        replica != null && replica.getStateMachine() instanceof SessionShard shard
            ? shard.getAdministration()
            : null;
    if (sessions == null) {
      callback.accept(NOT_LEADER);
      return;
    }
    sessions.applyAction(
        query.clientId(),
        query.action(),
        query.pendingStartIndex(),
        report -> callback.accept(new QueryResult.SessionResult(report)),
        () -> callback.accept(new QueryResult.Unavailable("the session's shard has no quorum")));
  }

  private static void listSessions(
      ShardLoopAccess owner, Query.ListSessions query, Consumer<QueryResult> callback) {
    Replica replica = owner.findLeader(query.shardId());
    SessionLister lister =
        replica != null && replica.getStateMachine() instanceof SessionShard shard
            ? shard.getLister()
            : null;
    if (lister == null) {
      callback.accept(NOT_LEADER);
      return;
    }
    lister.listSessions(
        query.filter(),
        query.after(),
        query.maxCount(),
        page -> callback.accept(new QueryResult.Sessions(page)),
        () ->
            callback.accept(
                new QueryResult.Unavailable(
                    "the shard has no quorum, or too many listings are in progress")));
  }

  private static void appendBatch(
      ShardLoopAccess owner, Query.AppendBatch query, Consumer<QueryResult> callback) {
    if (owner.findLeader(query.shardId()) == null) {
      callback.accept(NOT_LEADER);
      return;
    }
    owner
        .producer()
        .appendPublish(
            query.shardId(),
            ByteBuffer.wrap(query.batch()),
            result -> callback.accept(describeResult(result)));
  }

  private static QueryResult describeResult(ProduceResult result) {
    String reason = String.valueOf(result.errorMessage());
    return switch (result.error()) {
      case NONE -> new QueryResult.Appended(result.baseOffset());
      case NOT_LEADER_OR_FOLLOWER -> new QueryResult.Unknown(reason);
      case NOT_ENOUGH_REPLICAS -> new QueryResult.Unavailable(reason);
      default -> new QueryResult.Refused(reason);
    };
  }
}
