package io.onelog.replication.context;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.LoopCounter;
import io.onelog.core.ShardId;
import io.onelog.core.Stage;
import io.onelog.core.StageSampler;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataClient;
import io.onelog.replication.ReplicationConfig;
import io.onelog.replication.ReplicationConfig.Limits;
import io.onelog.replication.ReplicationConfig.Timeouts;
import io.onelog.replication.remote.RemoteStore;
import io.onelog.replication.round.SyncScheduler;
import io.onelog.storage.LogStore;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Lane;
import io.onelog.transport.Message;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The collaborators, clock and counters of one loop's replicas. */
public final class ReplicationContext {
  /** With the default chunk, a slice is 32 KiB: about 300 sessions, or a millisecond. */
  private static final int SLICES_PER_CHUNK = 64;

  private final EventLoop loop;
  private final VersionGate versionGate;
  private final SliceScheduler slices;
  private final SharedReplicationState sharedState;
  private final ReplicationConfig config;
  private final SyncScheduler syncScheduler;
  private final LogStore store;
  private final Messenger messenger;
  private final MetadataClient metadataClient;
  private final ControllerBarrier controllerBarrier;
  private final ReachabilityMonitor reachability;
  private final Map<ReplicationEvent, Counter> counters = new EnumMap<>(ReplicationEvent.class);
  private final Set<ShardId> restoringShards = new HashSet<>();
  private final UnreadDeletionReporter unreadDeletions;
  private final LoopCounter appendedEntries;
  private final StageSampler syncStage;
  private @Nullable RemoteStore remoteStore;
  private long tickNanos;
  private long linkStateVersion;
  private long roleVersion = 1;
  private boolean isStopping;

  public ReplicationContext(
      Environment environment,
      ReplicationConfig config,
      LogStore store,
      Messenger messenger,
      MetadataClient metadataClient) {
    this.loop = environment.loop();
    this.versionGate = environment.getVersionGate();
    this.config = config;
    this.sharedState =
        environment.getShared(
            SharedReplicationState.class, () -> new SharedReplicationState(config));
    this.syncScheduler =
        new SyncScheduler(loop, store, sharedState.getRoundClock(), sharedState.getSyncBarrier());
    this.slices =
        new SliceScheduler(loop, Math.ceilDiv(config.limits().chunkBytes(), SLICES_PER_CHUNK));
    this.unreadDeletions = new UnreadDeletionReporter(loop, metadataClient);
    this.appendedEntries =
        LoopCounter.register(environment.metrics(), "onelog.replication.appended.entries");
    this.syncStage = new StageSampler(environment, Stage.LOG_SYNC);
    this.store = store;
    this.messenger = messenger;
    this.metadataClient = metadataClient;
    this.controllerBarrier = new ControllerBarrier(metadataClient);
    this.reachability = new ReachabilityMonitor(messenger, config.timeouts().tickInterval());
    for (ReplicationEvent event : ReplicationEvent.values()) {
      counters.put(event, environment.metrics().counter(event.getMeterName()));
    }
  }

  public EventLoop getLoop() {
    return loop;
  }

  public VersionGate getVersionGate() {
    return versionGate;
  }

  public SliceScheduler getSlices() {
    return slices;
  }

  public SharedReplicationState getSharedState() {
    return sharedState;
  }

  public SyncScheduler getSyncScheduler() {
    return syncScheduler;
  }

  /** Returns whether this loop runs this node's replica of {@code shardId}, if there is one. */
  public boolean ownsShard(ShardId shardId) {
    return messenger.ownsShard(shardId);
  }

  /** Returns the number of this node's loops that run replicas. */
  public int getLoopCount() {
    return Math.max(1, messenger.getShardLoopCount());
  }

  /** Returns this loop's index among those of {@link #getLoopCount}. */
  public int getLoopIndex() {
    return messenger.listShardEndpoints(getNodeId()).indexOf(messenger.getLocalEndpoint());
  }

  public Limits getLimits() {
    return config.limits();
  }

  public Timeouts getTimeouts() {
    return config.timeouts();
  }

  /** Returns null if this node has no object store. */
  public @Nullable RemoteStore getRemoteStore() {
    return remoteStore;
  }

  public void setRemoteStore(RemoteStore remoteStore) {
    this.remoteStore = remoteStore;
  }

  public LogStore getStore() {
    return store;
  }

  public MetadataClient getMetadataClient() {
    return metadataClient;
  }

  public ControllerBarrier getControllerBarrier() {
    return controllerBarrier;
  }

  public ReachabilityMonitor getReachability() {
    return reachability;
  }

  public ClusterMetadata getMetadata() {
    return metadataClient.getMetadata();
  }

  public int getNodeId() {
    return metadataClient.getNodeId();
  }

  /** Sends {@code message} to the loop of {@code nodeId} that owns the same shards. */
  public void send(int nodeId, Lane lane, Message message) {
    messenger.send(new Endpoint(nodeId, messenger.getLocalEndpoint().instance()), lane, message);
  }

  /**
   * Returns the time as counted in ticks. A pause of this process counts as one tick, so that it
   * does not make every peer time out before their waiting messages have been read.
   */
  public long getTickNanos() {
    return tickNanos;
  }

  /** Returns a number that changes whenever a follower may have ceased to be in sync. */
  public long getLinkStateVersion() {
    return linkStateVersion;
  }

  public void advanceLinkStateVersion() {
    linkStateVersion++;
  }

  /** See {@link io.onelog.replication.protocol.AckFrame#roleVersion}. */
  public long getRoleVersion() {
    return versionGate.isActive(ClusterVersion.V3) ? roleVersion : 0;
  }

  /** Must precede a replica's vote or damage report, if it has followed a leader. */
  public void advanceRoleVersion() {
    roleVersion++;
  }

  public void advanceTick() {
    advanceLinkStateVersion();
    tickNanos += getTimeouts().tickInterval().toNanos();
    reachability.onTick(getMetadata());
  }

  /** Returns whether {@code duration} has passed since {@link #getTickNanos} was {@code start}. */
  public boolean hasElapsed(long start, Duration duration) {
    return tickNanos - start >= duration.toNanos();
  }

  /** Returns whether a peer that was asked at tick time {@code start} should have answered. */
  public boolean isResponseOverdue(long start) {
    return hasElapsed(start, getTimeouts().responseTimeout());
  }

  /** Returns whether a read of the local disk has run for longer than the transfer timeout. */
  public boolean hasStalledRead() {
    return getStore().hasReadOlderThan(getTimeouts().transferTimeout());
  }

  /** Makes this loop decline leaderships for the rest of its life. */
  public void markStopping() {
    isStopping = true;
  }

  /** Returns whether this loop would be a poor leader: it stops, replays, or cannot read. */
  public boolean declinesLeadership() {
    return isStopping || hasStalledRead() || !restoringShards.isEmpty();
  }

  /** Returns the mutable set of this loop's shards whose state is being rebuilt from a snapshot. */
  public Set<ShardId> getRestoringShards() {
    return restoringShards;
  }

  public UnreadDeletionReporter getUnreadDeletions() {
    return unreadDeletions;
  }

  /** Returns the counter of the entries that this node appends as a leader. */
  public LoopCounter getAppendedEntries() {
    return appendedEntries;
  }

  public StageSampler getSyncStage() {
    return syncStage;
  }

  public void countEvent(ReplicationEvent event) {
    countEvents(event, 1);
  }

  public void countEvents(ReplicationEvent event, long count) {
    requireNonNull(counters.get(event)).increment((double) count);
  }
}
