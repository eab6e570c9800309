package io.onelog.replication.node;

import static java.util.Objects.requireNonNull;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.load.ReplicaSample;
import io.onelog.replication.AppendListener;
import io.onelog.replication.CommitListener;
import io.onelog.replication.ReadableReplicas;
import io.onelog.replication.Replica;
import io.onelog.replication.ReplicationConfig;
import io.onelog.replication.RetentionGuard;
import io.onelog.replication.RetentionHold;
import io.onelog.replication.ShardStateMachineFactory;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.follower.AckSender;
import io.onelog.replication.leader.GroupCommit;
import io.onelog.replication.leader.LeaderState;
import io.onelog.replication.protocol.EntryCheckResponse;
import io.onelog.replication.remote.RemoteStore;
import io.onelog.replication.remote.UploadableLog;
import io.onelog.storage.LogStore;
import io.onelog.storage.ShardLog;
import io.onelog.transport.Messenger;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs one loop's part of the replicas that the metadata assigns to this node. It holds none until
 * this boot has registered with the controller. A disk failure is thrown on the loop, which stops
 * the node.
 */
public final class ReplicationService implements ReadableReplicas {
  private static final Duration HANDOVER_POLL_INTERVAL = Duration.ofMillis(20);

  /** Shards fill at similar rates, so these limits spread their snapshots over several ticks. */
  private static final int MAX_SNAPSHOTS_PER_TICK = 8;

  private final ReplicationContext context;
  private final Messenger messenger;
  private final ReplicaTable replicas = new ReplicaTable();
  private final GroupCommit groupCommit;
  private final AckSender ackSender;
  private final CommitDispatcher commitDispatcher;
  private final List<AppendListener> appendListeners = new ArrayList<>();
  private final MessageRouter router;
  private final ReplicationGauges gauges;
  private final LogScrubber scrubber;
  private final MissingSegmentRepairer missingSegmentRepairer;
  private final ReplicaOpener opener;
  private final PendingRestores restores;
  private final ReplicaRemover remover;
  private final SealedShardReporter sealedShards;
  private final ReadOnlyReplicas readOnlyReplicas;
  private long retentionCheckedAtNanos;
  private long sampledAtNanos;
  private ClusterMetadata appliedImage = ClusterMetadata.EMPTY;
  private @Nullable NodeServices services;

  public ReplicationService(
      Environment environment,
      ReplicationConfig config,
      LogStore store,
      Messenger messenger,
      MetadataClient metadataClient) {
    this.messenger = messenger;
    context = new ReplicationContext(environment, config, store, messenger, metadataClient);
    groupCommit = new GroupCommit(context);
    ackSender = new AckSender(context);
    commitDispatcher = new CommitDispatcher(environment.loop());
    gauges = new ReplicationGauges(environment.gauges());
    scrubber = new LogScrubber(context, config.scrub(), replicas);
    missingSegmentRepairer = new MissingSegmentRepairer(context, replicas);
    opener = new ReplicaOpener(context, this::openIfAssigned);
    restores = new PendingRestores(context, this::openUnlessOpen);
    router = new MessageRouter(context, replicas, opener, groupCommit);
    remover = new ReplicaRemover(context, replicas);
    sealedShards = new SealedShardReporter(context, replicas);
    readOnlyReplicas = new ReadOnlyReplicas(context);
    router.registerWith(messenger);
    messenger.register(EntryCheckResponse.class, (_, response) -> remover.onEntryChecked(response));
  }

  /** Starts to follow the metadata. It is called once, after the modules above have been built. */
  public void start(ShardStateMachineFactory stateMachineFactory, RetentionGuard retentionGuard) {
    services =
        new NodeServices(
            context,
            groupCommit,
            ackSender,
            commitDispatcher,
            appendListeners,
            stateMachineFactory,
            retentionGuard,
            router::isConnected);
    missingSegmentRepairer.start();
    context.getStore().setListener(new StoreListener());
    context.getMetadataClient().addListener(image -> applyMetadata(image, appliedImage));
    context.getLoop().schedulePeriodic(context.getTimeouts().tickInterval(), this::onTick);
    applyMetadata(context.getMetadata(), ClusterMetadata.EMPTY);
  }

  @Override
  public @Nullable Replica getReplica(ShardId shardId) {
    return replicas.getReplica(shardId);
  }

  /** Lets the replicas read uploaded entries, and delete their local copies. */
  public void setRemoteStore(RemoteStore store) {
    context.setRemoteStore(store);
  }

  public Messenger getMessenger() {
    return messenger;
  }

  /** Returns the shards of which this loop is the ready leader. */
  public List<UploadableLog> listUploadableLogs() {
    return replicas.getReplicas().stream()
        .map(replica -> replica.getRole().getLeadership())
        .filter(Objects::nonNull)
        .<UploadableLog>map(LeaderState::getUploads)
        .filter(UploadableLog::isLeader)
        .toList();
  }

  /** Serves reads by the images of {@code savedView} until this boot has registered. */
  public void followSavedImages(MetadataView savedView) {
    savedView.addListener(image -> readOnlyReplicas.onSavedImage(requireNonNull(services), image));
  }

  @Override
  public MetadataView getReadableView() {
    return readOnlyReplicas.getView();
  }

  @Override
  public @Nullable Replica getReadableReplica(ShardId shardId) {
    Replica replica = replicas.getReplica(shardId);
    return replica == null ? readOnlyReplicas.getReplica(shardId) : replica;
  }

  @Override
  public Collection<Replica> getReplicas() {
    return Collections.unmodifiableCollection(replicas.getReplicas());
  }

  @Override
  public void addCommitListener(CommitListener listener) {
    commitDispatcher.addListener(listener);
  }

  @Override
  public void addAppendListener(AppendListener listener) {
    appendListeners.add(listener);
  }

  /** See {@link ReplicationContext#hasStalledRead}. */
  public boolean hasStalledRead() {
    return context.hasStalledRead();
  }

  /** Returns whether a replica is still rebuilding its state, so that it could not lead. */
  public boolean isReplaying() {
    return !context.getRestoringShards().isEmpty() || context.getStore().isProvisional();
  }

  /**
   * Returns the shards whose replicas may be in the ISR, but are still copying lost segment files.
   */
  public List<ShardId> listIncompleteShards() {
    return missingSegmentRepairer.listIncompleteShards();
  }

  public List<ReplicaSample> sampleReplicas() {
    return replicas.getReplicas().stream()
        .map(
            replica ->
                new ReplicaSample(
                    replica.getShardId(),
                    replica.getLog().getStoredLog().getSizeBytes(),
                    replica.getLog().getDriver().getAppliedBytes()))
        .toList();
  }

  /** Returns the readers that hold back retention in the shards that this loop leads. */
  public List<RetentionHold> getRetentionHolds() {
    return replicas.getReplicas().stream()
        .flatMap(replica -> replica.getRole().getRetentionHolds().stream())
        .toList();
  }

  /**
   * Hands over every leadership before a planned stop, and declines them from now on.
   *
   * @param completion runs when none is left that could be handed over, or after a timeout
   */
  public void handOverLeaderships(Runnable completion) {
    context.markStopping();
    pollHandovers(context.getTickNanos(), completion);
  }

  private void pollHandovers(long startNanos, Runnable completion) {
    boolean isWaiting = false;
    for (ShardReplica replica : replicas.getReplicas()) {
      LeaderState leaderState = replica.getRole().getLeadership();
      isWaiting |=
          leaderState != null
              ? leaderState.handOver()
              : replica.getRole().getLeaderId() == ShardInfo.NO_NODE;
    }
    if (isWaiting && !context.isResponseOverdue(startNanos)) {
      context
          .getLoop()
          .schedule(HANDOVER_POLL_INTERVAL, () -> pollHandovers(startNanos, completion));
    } else {
      completion.run();
    }
  }

  /**
   * Skips the streams that equal those of {@code base}, unless a node or the controller differs.
   */
  private void applyMetadata(ClusterMetadata metadata, ClusterMetadata base) {
    if (metadata.getIncarnation(context.getNodeId()) == 0) {
      return;
    }
    readOnlyReplicas.onCurrentImage(metadata);
    removeObsoleteReplicas(metadata);
    appliedImage = metadata;
    boolean areNodesUnchanged =
        metadata.getControllerId() == base.getControllerId()
            && metadata.getNodes().equals(base.getNodes());
    for (StreamInfo stream : metadata.getStoredStreams()) {
      if (areNodesUnchanged && Objects.equals(stream, base.getStoredStream(stream.id()))) {
        continue;
      }
      for (int index = 0; index < stream.getShardCount(); index++) {
        ShardInfo shard = stream.shards().get(index);
        ShardId shardId = new ShardId(stream.id(), index);
        if (isAssigned(shardId, shard)) {
          updateReplica(shardId, shard);
        }
      }
    }
    opener.openPendingReplicas();
    sealedShards.reportShards();
  }

  private boolean isAssigned(ShardId shardId, ShardInfo shard) {
    return context.ownsShard(shardId)
        && shard.replicas().contains(context.getNodeId())
        && !remover.isSuspended(shardId);
  }

  private void updateReplica(ShardId shardId, ShardInfo shard) {
    ShardReplica replica = replicas.getReplica(shardId);
    if (replica == null) {
      opener.addShard(shardId);
    } else {
      replica.getRole().onShardChanged(shard);
    }
  }

  private void openUnlessOpen(ShardId shardId) {
    if (replicas.getReplica(shardId) == null) {
      opener.addShard(shardId);
      opener.openPendingReplicas();
    }
  }

  /** The shard may have been moved or deleted since an image assigned it to this node. */
  private void openIfAssigned(ShardId shardId) {
    ShardInfo shard = appliedImage.getShard(shardId);
    if (shard != null && isAssigned(shardId, shard) && !restores.deferOpening(shardId, shard)) {
      StreamInfo stream = requireNonNull(appliedImage.getStoredStream(shardId.streamId()));
      ShardReplica replica = new ShardReplica(requireNonNull(services), stream, shardId);
      replicas.addReplica(replica);
      missingSegmentRepairer.onReplicaOpened(replica);
      replica.getRole().onShardChanged(shard);
    }
  }

  /** Deletes only what the metadata proves deleted, never what it merely does not mention. */
  private void removeObsoleteReplicas(ClusterMetadata metadata) {
    for (ShardId logId : context.getStore().getShardIds()) {
      ShardId shardId = logId.withoutLogGeneration();
      ShardInfo shard = metadata.getShard(shardId);
      if (metadata.isStreamIdSkipped(shardId.streamId())
          || (shard != null && !logId.equals(shardId.toLogId(shard.logGeneration())))) {
        remover.reportOrphanedLog(logId);
      } else if (shard == null && metadata.isStreamDeleted(shardId.streamId())) {
        remover.scheduleDeletion(logId);
      } else if (shard != null && !shard.replicas().contains(context.getNodeId())) {
        remover.suspendReplica(shardId, shard, appliedImage.getShard(shardId));
      }
    }
  }

  private void onTick() {
    context.advanceTick();
    opener.onTick(appliedImage);
    int snapshotCount = 0;
    long snapshotBytes = 0;
    for (ShardReplica replica : replicas.getReplicas()) {
      replica.getRole().onTick();
      if (snapshotCount < MAX_SNAPSHOTS_PER_TICK
          && snapshotBytes < context.getLimits().chunkBytes()) {
        int sizeBytes = replica.getRole().takeSnapshotIfDue();
        snapshotCount += Integer.signum(sizeBytes);
        snapshotBytes += sizeBytes;
      }
    }
    ackSender.sendFrames();
    if (!opener.hasPendingReplicas()) {
      scrubber.onTick();
      missingSegmentRepairer.onTick();
    }
    sealedShards.reportShards();
    remover.sendEntryChecks();
    remover.startBarrier(() -> applyMetadata(context.getMetadata(), ClusterMetadata.EMPTY));
    if (context.hasElapsed(retentionCheckedAtNanos, context.getTimeouts().retentionInterval())) {
      retentionCheckedAtNanos = context.getTickNanos();
      enforceRetention();
    }
    if (context.hasElapsed(sampledAtNanos, ReplicationGauges.SAMPLE_INTERVAL)) {
      sampledAtNanos = context.getTickNanos();
      gauges.takeSample(replicas, Set.copyOf(listIncompleteShards()), getRetentionHolds());
    }
  }

  private void enforceRetention() {
    for (ShardReplica replica : replicas.getReplicas()) {
      StreamInfo stream = context.getMetadata().getStoredStream(replica.getShardId().streamId());
      if (stream != null) {
        replica.getRole().enforceRetention(stream);
      }
    }
  }

  private final class StoreListener implements LogStore.Listener {
    @Override
    public void onDurable(List<ShardLog> logs) {
      for (ShardLog log : logs) {
        ShardReplica replica = replicas.getReplica(log.getShardId());
        if (replica != null) {
          replica.getRole().onDurable();
        }
      }
      ackSender.sendFrames();
    }

    @Override
    public void onFailure(IOException cause) {
      throw new UncheckedIOException("the log store failed, so this node must stop", cause);
    }
  }
}
