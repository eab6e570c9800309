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
import io.onelog.session.server.state.SessionIds;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Carries {@link ShareFrame}s between session shard leaders, as one frame per peer and loop cycle.
 */
public final class ShareTransport {
  /** The parts of a session shard's leader that receive frames. */
  public interface Leader {
    ShareGroups getShareGroups();

    ShareMembers getShareMembers();
  }

  private final Messenger messenger;
  private final MetadataView metadataView;
  private final SessionFrameBatcher<ShareFrame.Report> reports;
  private final SessionFrameBatcher<ShareFrame.Grant> grants;
  private final SessionFrameBatcher<ShareFrame.Probe> probes;
  private final CoalescingTimer timer;

  /** Creates the transport, which passes what it receives to the loop's current {@code leaders}. */
  public ShareTransport(
      EventLoop loop,
      Messenger messenger,
      MetadataView metadataView,
      Map<Integer, ? extends Leader> leaders) {
    this.messenger = messenger;
    this.metadataView = metadataView;
    reports = new SessionFrameBatcher<>(messenger, ShareFrame::new);
    grants = new SessionFrameBatcher<>(messenger, ShareFrame.Reply::new);
    probes = new SessionFrameBatcher<>(messenger, ShareFrame.ProbeBatch::new);
    timer = new CoalescingTimer(loop, Duration.ZERO, this::sendFrames);
    messenger.register(
        ShareFrame.class,
        (peer, frame) -> {
          for (ShareFrame.Report report : frame.reports()) {
            Leader leader = leaders.get(getGroupShardIndex(report.sharedFilter()));
            if (leader != null) {
              leader.getShareGroups().handleReport(peer, report);
            }
          }
        });
    messenger.register(
        ShareFrame.ProbeBatch.class,
        (_, batch) -> {
          for (ShareFrame.Probe probe : batch.probes()) {
            Leader leader = leaders.get(SessionIds.getShardIndex(probe.memberId()));
            if (leader != null) {
              leader.getShareMembers().handleProbe(probe);
            }
          }
        });
    messenger.register(
        ShareFrame.Reply.class,
        (_, reply) -> {
          for (ShareFrame.Grant grant : reply.grants()) {
            Leader leader = leaders.get(SessionIds.getShardIndex(grant.memberId()));
            if (leader != null) {
              leader.getShareMembers().handleGrant(grant);
            }
          }
        });
  }

  /** Sends {@code report}, unless the group's shard has no leader. */
  void sendReport(ShareFrame.Report report) {
    Endpoint leader = findLeader(getGroupShardIndex(report.sharedFilter()));
    if (leader != null) {
      int leaseCount = report.heldLeases().size() + report.returnedLeases().size();
      reports.addItem(
          leader,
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

  /** Sends {@code probe}, unless the member's shard has no leader. */
  void sendProbe(ShareFrame.Probe probe) {
    Endpoint leader = findLeader(SessionIds.getShardIndex(probe.memberId()));
    if (leader != null) {
      probes.addItem(leader, probe, MessageSizes.OVERHEAD_BYTES + probe.sharedFilter().length());
      timer.request();
    }
  }

  private @Nullable Endpoint findLeader(int shardIndex) {
    StreamInfo sessions = metadataView.getMetadata().getSessionStream();
    ShardInfo shard = sessions == null ? null : sessions.shards().get(shardIndex);
    return shard != null && shard.hasLeader()
        ? ClientIdPartitioner.getShardEndpoint(messenger, shard.leaderId(), shardIndex)
        : null;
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
    probes.sendFrames();
  }
}
