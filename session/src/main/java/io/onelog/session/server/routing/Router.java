package io.onelog.session.server.routing;

import io.onelog.core.Environment;
import io.onelog.core.ShardId;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.CommandSubmitter;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.StreamInfo;
import io.onelog.session.SessionConfig;
import io.onelog.session.server.protocol.AppendNotice;
import io.onelog.session.server.protocol.CommitOffsets;
import io.onelog.session.server.protocol.Poll;
import io.onelog.session.server.state.SubscriptionIndex;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import io.onelog.transport.PeerListener;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Routes the streams that have subscribers to the session shards that this shard loop leads. */
public final class Router {
  private final Map<Integer, RouteTarget> targets = new TreeMap<>();
  private final Map<Integer, StreamPoller> pollers = new TreeMap<>();
  private final Map<Integer, DeletedStreamPolls> deletedStreamPolls = new TreeMap<>();
  private final BudgetedJob deletedStreamJob;
  private final AnnouncedOffsets announcedOffsets;
  private final MetadataView metadataView;
  private final ReadIntents readIntents;
  private final StreamInterests interests;
  private final StreamPoller.Context context;

  /** The image that {@link #interests} reflects, which other listeners may see replaced first. */
  private ClusterMetadata metadata = ClusterMetadata.EMPTY;

  /** Creates the router and registers it with {@code messenger} and {@code metadataView}. */
  public Router(
      Environment environment,
      SessionConfig config,
      Messenger messenger,
      MetadataView metadataView,
      CommandSubmitter controller,
      SubscriptionIndex index) {
    this.metadataView = metadataView;
    EventLoop loop = environment.loop();
    interests = new StreamInterests(loop, index, config.routing().keyBucketCount());
    announcedOffsets =
        environment.getShared(
            AnnouncedOffsets.class,
            () -> new AnnouncedOffsets(config.timeouts().heartbeatInterval()));
    deletedStreamJob =
        new BudgetedJob(
            loop,
            () -> deletedStreamPolls.values().stream().anyMatch(DeletedStreamPolls::countNextPage));
    readIntents = new ReadIntents(loop, controller);
    context =
        new StreamPoller.Context(
            loop,
            config.timeouts(),
            config.routing(),
            messenger,
            interests,
            targets,
            announcedOffsets,
            environment.metrics(),
            environment.metrics().counter("onelog.session.polls.sent"),
            new MessagePageRouter(environment, index, interests, targets));
    messenger.register(
        CommitOffsets.class,
        (sender, offsets) ->
            announcedOffsets.recordOffsets(sender, offsets, loop.getMonotonicNanos()));
    messenger.register(Poll.Reply.class, this::handleReply);
    messenger.register(AppendNotice.class, (_, notice) -> context.pageRouter().routeNotice(notice));
    messenger.addListener(
        new PeerListener() {
          @Override
          public void onDisconnected(Endpoint peer) {
            // Another loop could learn of the loss after the next announcement has arrived.
            if (peer.instance() == messenger.getLocalEndpoint().instance()) {
              announcedOffsets.onDisconnected(peer);
            }
            pollers.values().forEach(poller -> poller.onDisconnected(peer));
          }
        });
    metadataView.addListener(this::updateMetadata);
    updateMetadata(metadataView.getMetadata());
  }

  public StreamInterests getInterests() {
    return interests;
  }

  /** Returns 0 until the session stream is known. */
  public int getSessionShardCount() {
    StreamInfo sessionStream = metadataView.getMetadata().getSessionStream();
    return sessionStream == null ? 0 : sessionStream.getShardCount();
  }

  /** Starts routing to session shard {@code shardIndex}. */
  public void addTarget(int shardIndex, RouteTarget target) {
    targets.put(shardIndex, target);
    restartPolls(target);
  }

  /** Stops routing to session shard {@code shardIndex}. */
  public void removeTarget(int shardIndex) {
    targets.remove(shardIndex);
    readIntents.cancelIntents(shardIndex);
  }

  /**
   * Runs {@code callback} once the controller has saved that session shard {@code shardIndex} may
   * read the stream, or the target is removed. The shard must keep the stream pinned meanwhile.
   */
  public void registerReadIntent(int shardIndex, int streamId, Runnable callback) {
    readIntents.registerIntent(shardIndex, streamId, callback);
  }

  /** Polls again from the positions of {@code target}, which may be behind the current polls. */
  public void restartPolls(RouteTarget target) {
    for (StreamInterest interest : interests.getInterests()) {
      if (target.getPositions(interest.getStreamId()) != null) {
        restartPolls(interest.getStreamId());
      }
    }
  }

  /** Replaces the polls of one known stream, because a target's positions or needs changed. */
  public void restartPolls(int streamId) {
    getPoller(streamId).restartPolls();
  }

  /**
   * Gives {@code callback} an offset for each shard of a known stream that is above every record
   * acknowledged before this call. Every poll routed from then on has the key filter of this moment
   * or a later one. Requests of one batch get the same array, which they must not modify.
   *
   * <p>The offset of an {@link #isUnavailable unavailable} shard may be lower, or {@link
   * Poll#NO_OFFSET}.
   */
  public void requestBarrier(int streamId, Consumer<long[]> callback) {
    getPoller(streamId).requestBarrier(callback);
  }

  /**
   * Returns the shards of a stream in which {@code filter} may match a retained message that
   * routing has passed. The filter must have been reserved since before the stream's latest
   * barrier.
   */
  public List<ShardId> listRetainedSources(StreamInterest interest, String filter) {
    StreamPoller poller = getPoller(interest.getStreamId());
    return interest
        .streamKeyShards(filter)
        .filter(poller::mayHaveRetained)
        .mapToObj(index -> new ShardId(interest.getStreamId(), index))
        .toList();
  }

  /** Returns whether {@code source} has failed to answer a barrier, and has answered none since. */
  public boolean isUnavailable(ShardId source) {
    StreamPoller poller = pollers.get(source.streamId());
    return poller != null && poller.isUnavailable(source.index());
  }

  /**
   * Returns whether {@code source} is unavailable, and no reachable replica has a record at {@code
   * offset}.
   */
  public boolean isUnreadable(ShardId source, long offset) {
    return isUnavailable(source)
        && offset >= getPoller(source.streamId()).findReadableOffset(source);
  }

  /**
   * Takes the last positions of a target in a stream, so that no later subscription precedes them.
   */
  public void recordCommitOffsets(int streamId, long[] offsets) {
    StreamInfo stream = metadata.getStream(streamId);
    // A restored controller may lack a growth.
    for (int index = 0;
        stream != null && index < Math.min(offsets.length, stream.getShardCount());
        index++) {
      announcedOffsets.recordPosition(
          new ShardId(streamId, index),
          new CommitOffsets.Position(stream.shards().get(index).leaderEpoch(), offsets[index]));
    }
  }

  /**
   * Returns the offset at which routing starts if {@code source} is unavailable, or a negative one.
   */
  public long getAnnouncedOffset(ShardId source) {
    return announcedOffsets.getLatestOffset(source);
  }

  /** Returns whether the positions in the deleted stream {@code streamId} may still advance. */
  public boolean isAwaitingLastReplies(int streamId) {
    return deletedStreamPolls.containsKey(streamId);
  }

  /** Repeats the polls that have timed out, and the read intents. */
  public void onTick() {
    readIntents.submitIntents();
    pollers.values().forEach(StreamPoller::onTick);
    deletedStreamPolls.values().forEach(DeletedStreamPolls::advancePositions);
    long nowNanos = context.loop().getMonotonicNanos();
    deletedStreamPolls.values().removeIf(polls -> polls.deadlineNanos() <= nowNanos);
  }

  private StreamPoller getPoller(int streamId) {
    return pollers.computeIfAbsent(
        streamId, id -> new StreamPoller(context, Objects.requireNonNull(metadata.getStream(id))));
  }

  private void handleReply(Endpoint sender, Poll.Reply reply) {
    StreamPoller poller = pollers.get(reply.streamId());
    if (poller != null) {
      poller.handleReply(sender, reply);
    } else if (deletedStreamPolls.containsKey(reply.streamId())) {
      deletedStreamPolls.get(reply.streamId()).handleReply(reply);
      deletedStreamJob.runSteps();
    }
  }

  /** A live poll reports its progress once per {@code maxPollWait}. */
  private void keepLastPolls(StreamInterest interest) {
    List<PollProgress> polls = getPoller(interest.getStreamId()).listCompletePolls();
    polls.forEach(PollProgress::markStreamDeleted);
    long deadlineNanos =
        context.loop().getMonotonicNanos() + 2 * context.routing().maxPollWait().toNanos();
    deletedStreamPolls.put(
        interest.getStreamId(),
        new DeletedStreamPolls(interest, polls, context.pageRouter(), deadlineNanos));
    deletedStreamJob.scheduleSteps();
  }

  private void updateMetadata(ClusterMetadata updated) {
    List<Integer> changedStreamIds = updated.listChangedStreamIds(metadata);
    if (changedStreamIds.stream().anyMatch(updated::isStreamDeleted)) {
      announcedOffsets.removeDeletedStreams(updated);
    }
    metadata = updated;
    List<StreamInterest> polledInterests =
        pollers.keySet().stream().map(interests::findInterest).filter(Objects::nonNull).toList();
    polledInterests.stream()
        .filter(interest -> updated.isDeletedWithOutcomes(interest.getStreamId()))
        .forEach(this::keepLastPolls);
    boolean streamsChanged = interests.updateStreams(updated);
    for (int streamId : changedStreamIds) {
      StreamInfo stream = updated.getStream(streamId);
      streamsChanged |= stream != null && interests.updateRouting(stream);
    }
    List<StreamPoller> closed = new ArrayList<>();
    for (int streamId : List.copyOf(pollers.keySet())) {
      StreamInfo stream = updated.getStream(streamId);
      if (stream == null) {
        closed.add(pollers.remove(streamId));
      } else {
        getPoller(streamId).updateLeaders(stream);
      }
    }
    closed.forEach(StreamPoller::close);
    if (streamsChanged) {
      targets.values().forEach(RouteTarget::onStreamsChanged);
      // A new poll scans up to a second of its stream again, so only a replaced interest gets one.
      for (StreamInterest previous : polledInterests) {
        StreamInterest current = interests.findInterest(previous.getStreamId());
        if (current != null && !current.equals(previous)) {
          restartPolls(current.getStreamId());
        }
      }
    }
  }
}
