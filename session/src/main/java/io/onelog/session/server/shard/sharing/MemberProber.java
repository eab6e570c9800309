package io.onelog.session.server.shard.sharing;

import io.onelog.core.loop.BudgetedJob;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.session.SharedFilter;
import io.onelog.session.server.protocol.ShareFrame;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.Session;
import io.onelog.session.server.state.SessionIds;
import io.onelog.session.server.state.SessionShardState;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks the members of a shard's groups for a report after an accepted loss. A member whose join or
 * removal was lost exists only in its group, and would keep the group and its leases forever.
 */
final class MemberProber {
  @FunctionalInterface
  interface ReportLookup {
    /** Returns the latest report of {@code memberId} that this leader has handled. */
    ShareFrame.@Nullable Report findReport(Session group, long memberId);
  }

  private final SessionShardContext context;
  private final ShareTransport transport;
  private final SessionShardState state;
  private final ReportLookup reports;
  private final BudgetedJob probeJob;
  private Iterator<Session> dueGroups = Collections.emptyIterator();

  /** By session shard index, the accepted losses at the start of the latest pass. */
  private List<Integer> lossCounts = List.of();

  private boolean hasSentProbe;
  private long nextPassNanos;

  MemberProber(
      SessionShardContext context,
      ShareTransport transport,
      SessionShardState state,
      ReportLookup reports) {
    this.transport = transport;
    this.context = context;
    this.state = state;
    this.reports = reports;
    probeJob = new BudgetedJob(context.loop(), this::probeNextGroup);
  }

  /** Repeats the pass over all groups until every member has reported since the latest loss. */
  void onTick() {
    long nowNanos = context.loop().getMonotonicNanos();
    StreamInfo sessions = context.metadataView().getMetadata().getSessionStream();
    if (nowNanos < nextPassNanos || dueGroups.hasNext() || sessions == null) {
      return;
    }
    nextPassNanos = nowNanos + context.config().timeouts().heartbeatInterval().toNanos();
    List<Integer> currentCounts =
        sessions.shards().stream().map(shard -> countLosses(shard.leaderEpoch())).toList();
    if (currentCounts.stream().anyMatch(count -> count > 0)
        && (hasSentProbe || !currentCounts.equals(lossCounts))) {
      lossCounts = currentCounts;
      hasSentProbe = false;
      dueGroups = state.getShares().listGroups().iterator();
      probeJob.runSteps();
    }
  }

  void close() {
    dueGroups = Collections.emptyIterator();
  }

  private boolean probeNextGroup() {
    if (!dueGroups.hasNext()) {
      return false;
    }
    Session group = dueGroups.next();
    String sharedFilter = group.getClientId().substring(SharedFilter.GROUP_ID_PREFIX.length());
    for (long memberId : state.getShares().getMembers(group).keySet()) {
      ShareFrame.Report report = reports.findReport(group, memberId);
      if (report == null
          || countLosses(report.leaderEpoch())
              < lossCounts.get(SessionIds.getShardIndex(memberId))) {
        hasSentProbe = true;
        transport.sendProbe(new ShareFrame.Probe(sharedFilter, memberId));
      }
    }
    return true;
  }

  private static int countLosses(int leaderEpoch) {
    return leaderEpoch / ShardInfo.LOSS_EPOCH_STEP;
  }
}
