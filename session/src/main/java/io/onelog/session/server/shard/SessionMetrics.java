package io.onelog.session.server.shard;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.core.Environment;
import io.onelog.core.LatencySampler;
import io.onelog.core.Stage;
import io.onelog.core.StageSampler;

/** The counters of all session shards that a node leads. */
public final class SessionMetrics {
  public final Counter createdSessions;
  public final Counter resumedSessions;
  public final Counter expiredSessions;
  public final Counter takeovers;
  public final Counter staleConnects;

  public final Counter lostConnections;
  public final Counter rolledBackConnections;
  public final Counter refusedSubscriptions;
  public final Counter deliveries;
  public final Counter inboxOverflows;
  public final Counter confirmedReservations;
  public final Counter canceledReservations;
  public final Counter queuedRecords;
  public final Counter queueCompactions;
  public final Counter expiredMessages;
  public final Counter deletedMessages;
  public final Counter offlineQos0Messages;
  public final Counter endedSessionMessages;
  public final Counter publishedWills;
  public final Counter droppedWills;
  public final Counter returnedLeases;
  public final Counter unauthorizedMessages;
  public final Counter unauthorizedWills;
  public final Counter credentialChanges;
  public final Counter forwardedEvents;
  public final Counter lostEvents;

  /** From a record's timestamp to the commit of its reference for a connected device. */
  public final LatencySampler deliveryLatency;

  public final StageSampler commitStage;

  /** Registers the counters and the histograms. */
  public SessionMetrics(Environment environment) {
    MeterRegistry registry = environment.metrics();
    deliveryLatency = new LatencySampler(environment, "onelog.session.delivery.latency");
    commitStage = new StageSampler(environment, Stage.DELIVERY_COMMIT);
    createdSessions = registry.counter("onelog.session.started");
    resumedSessions = registry.counter("onelog.session.resumed");
    expiredSessions = registry.counter("onelog.session.expired");
    takeovers = registry.counter("onelog.session.takeovers");

    staleConnects = registry.counter("onelog.session.connects.stale");
    lostConnections = registry.counter("onelog.session.connections.lost");
    rolledBackConnections = registry.counter("onelog.session.connections.rolled.back");
    refusedSubscriptions = registry.counter("onelog.session.subscriptions.refused");
    deliveries = registry.counter("onelog.session.deliveries");
    inboxOverflows = registry.counter("onelog.session.inbox.overflows");
    confirmedReservations =
        registry.counter("onelog.session.inbox.reservations", "result", "confirmed");
    canceledReservations =
        registry.counter("onelog.session.inbox.reservations", "result", "canceled");
    queuedRecords = registry.counter("onelog.session.queue.records");
    queueCompactions = registry.counter("onelog.session.queue.compactions");
    expiredMessages = createDropCounter(registry, "expired");
    deletedMessages = createDropCounter(registry, "deleted");
    offlineQos0Messages = createDropCounter(registry, "offline-qos0");
    endedSessionMessages = createDropCounter(registry, "session-ended");
    unauthorizedMessages = createDropCounter(registry, "not-authorized");
    unauthorizedWills = registry.counter("onelog.session.wills.unauthorized");
    forwardedEvents = registry.counter("onelog.session.events.forwarded");
    lostEvents = registry.counter("onelog.session.events.lost");
    credentialChanges = registry.counter("onelog.session.credentials.changed");
    returnedLeases = registry.counter("onelog.session.shared.returned");
    publishedWills = registry.counter("onelog.session.wills.published");
    droppedWills = registry.counter("onelog.session.wills.dropped");
  }

  private static Counter createDropCounter(MeterRegistry registry, String reason) {
    return registry.counter("onelog.session.messages.dropped", "reason", reason);
  }
}
