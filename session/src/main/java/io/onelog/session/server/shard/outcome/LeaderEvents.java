package io.onelog.session.server.shard.outcome;

import io.onelog.replication.Replica;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.shard.delivery.StreamCursors;
import io.onelog.session.server.shard.outbox.DiscardRecorder;
import io.onelog.session.server.shard.outbox.EventServices;
import io.onelog.session.server.shard.outbox.Outbox;
import io.onelog.session.server.shard.outbox.OutcomeRecorder;
import io.onelog.session.server.shard.outbox.PresenceRecorder;
import io.onelog.session.server.shard.retention.CursorSearches;
import io.onelog.session.server.state.SessionShardState;

/** Assembles and runs the parts of one leader that produce events. */
public final class LeaderEvents {

  private final Replica replica;
  private final OperationLog log;
  private final Outbox outbox;
  private final OutcomeCoverage coverage;
  private final UnmatchedResolver resolver;
  private final OfflineExpirer expirer;
  private final CursorSearches searches;
  private final UnroutedRecordCounter unroutedRecords;

  public LeaderEvents(
      SessionShardContext context,
      EventServices services,
      Replica replica,
      SessionShardState state,
      OperationLog log,
      Outbox outbox,
      OutcomeRecorder outcomes,
      DeliveryParts parts) {

    this.replica = replica;
    this.log = log;
    this.outbox = outbox;
    searches = parts.sweeper().getSearches();
    StreamCursors cursors = parts.cursors();
    coverage =
        new OutcomeCoverage(context, state, log, outbox, cursors, replica.getLeaderEpoch() == 1);
    resolver = new UnmatchedResolver(context, services.messenger(), state, log, outbox, cursors);
    expirer =
        new OfflineExpirer(context, replica, state, log, services.commands(), outcomes, parts);
    unroutedRecords = new UnroutedRecordCounter(context, state.getEvents(), outbox, cursors);
    PresenceRecorder presence = new PresenceRecorder(state, outbox);
    DiscardRecorder discards =
        new DiscardRecorder(context, state, log, outcomes, cursors::getPositions);
    log.setObserver(
        operation -> {
          presence.observeOperation(operation);
          discards.observeOperation(operation);
          unroutedRecords.observeOperation(operation);
        });
  }

  /** Returns the number of running searches for the expired commands of offline sessions. */
  public int getSearchCount() {
    return searches.getCount();
  }

  public Outbox getOutbox() {
    return outbox;
  }

  public UnmatchedResolver getResolver() {
    return resolver;
  }

  /** Must precede the leader's first operation. */
  public void start() {
    outbox.start();
    coverage.registerKeys();
  }

  /** Must be called when the metadata has changed, before more records are routed. */
  public void applySettings() {
    coverage.applySettings();
  }

  /**
   * Returns false if the settings as of {@code metadataVersion} are not logged yet. Otherwise it
   * runs {@code onCommitted} after their commit.
   */
  public boolean tryConfirmSettings(long metadataVersion, Runnable onCommitted) {
    boolean isLogged = coverage.hasAppliedSettings(metadataVersion);
    if (isLogged) {
      log.runAfterCommit(onCommitted);
    }
    return isLogged;
  }

  public void onTick() {
    outbox.onTick(replica.isWritable());
    expirer.onTick();
    if (replica.isWritable()) {
      resolver.onTick();
      unroutedRecords.onTick();
    }
  }

  public void close() {
    coverage.close();
  }
}
