package io.onelog.session.server.shard.sharing;

import io.onelog.core.loop.CoalescingTimer;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.session.SharedFilter;
import io.onelog.session.protocol.ClientIdPartitioner;
import io.onelog.session.protocol.MessageSizes;
import io.onelog.session.protocol.SessionFrameBatcher;
import io.onelog.session.server.protocol.ShareFrame;
import io.onelog.session.server.shard.ShardLeader;
import io.onelog.session.server.state.SessionIds;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.Map;

/**
 * Carries {@link ShareFrame}s between session shard leaders, as one frame per peer and loop cycle.
 */
public final class ShareTransport {
  private final Messenger messenger;
  private final MetadataView metadataView;
  private final SessionFrameBatcher<ShareFrame.Report> reports;
  private final SessionFrameBatcher<ShareFrame.Grant> grants;
  private final CoalescingTimer timer;

  /** Creates the transport, which passes what it receives to the loop's current {@code leaders}. */
  public ShareTransport(
      EventLoop loop,
      Messenger messenger,
      MetadataView metadataView,
      Map<Integer, ShardLeader> leaders) {
    this.messenger = messenger;
    this.metadataView = metadataView;
    reports = new SessionFrameBatcher<>(messenger, ShareFrame::new);
    grants = new SessionFrameBatcher<>(messenger, ShareFrame.Reply::new);
    timer = new CoalescingTimer(loop, Duration.ZERO, this::sendFrames);
    messenger.register(
        ShareFrame.class,
        (peer, frame) -> {
          for (ShareFrame.Report report : frame.reports()) {
            ShardLeader leader = leaders.get(getGroupShardIndex(report.sharedFilter()));
            if (leader != null) {
              leader.getShareGroups().handleReport(peer, report);
            }
          }
        });
    messenger.register(
        ShareFrame.Reply.class,
        (_, reply) -> {
          for (ShareFrame.Grant grant : reply.grants()) {
            ShardLeader leader = leaders.get(SessionIds.getShardIndex(grant.memberId()));
            if (leader != null) {
              leader.getShareMembers().handleGrant(grant);
            }
          }
        });
  }

  /** Sends {@code report}, unless the group's shard has no leader. */
  void sendReport(ShareFrame.Report report) {
    StreamInfo sessions = metadataView.getMetadata().getSessionStream();
    int shardIndex = getGroupShardIndex(report.sharedFilter());
    ShardInfo shard = sessions == null ? null : sessions.shards().get(shardIndex);
    if (shard != null && shard.hasLeader()) {
      int leaseCount = report.heldLeases().size() + report.returnedLeases().size();
      reports.addItem(
          ClientIdPartitioner.getShardEndpoint(messenger, shard.leaderId(), shardIndex),
          report,
          MessageSizes.OVERHEAD_BYTES
              + report.sharedFilter().length()
              + (long) leaseCount * Long.BYTES);
      timer.request();
    }
  }

  void sendGrant(Endpoint peer, ShareFrame.Grant grant) {
    grants.addItem(peer, grant, (1L + grant.leases().size()) * MessageSizes.OVERHEAD_BYTES);
    timer.request();
  }

  /** Returns -1 while the session stream is not known. */
  private int getGroupShardIndex(String sharedFilter) {
    StreamInfo sessions = metadataView.getMetadata().getSessionStream();
    return sessions == null
        ? -1
        : ClientIdPartitioner.getShardIndex(
            SharedFilter.getGroupId(sharedFilter), sessions.getShardCount());
  }

  private void sendFrames() {
    reports.sendFrames();
    grants.sendFrames();
  }
}
