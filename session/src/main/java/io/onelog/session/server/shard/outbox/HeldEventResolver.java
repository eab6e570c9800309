package io.onelog.session.server.shard.outbox;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.shard.OperationLog;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.EventChange;
import io.onelog.session.server.state.EventQueue;
import io.onelog.session.server.state.HeldEvents;
import io.onelog.session.server.state.OutboxEvent;
import io.onelog.session.server.state.SessionOperation;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of the {@link HeldEvents}. An event joins the queue once its record is known to
 * be committed, so an open transaction delays no other event. It is dropped if the record is
 * aborted, and becomes a gap if that can no longer be known.
 */
final class HeldEventResolver {
  /** The events of one lookup, which fit into an entry and a work budget. */
  private static final int MAX_EVENT_COUNT = 64;

  private final SessionShardContext context;
  private final CommandCache commands;
  private final HeldEvents held;
  private final OperationLog log;
  private final Outbox outbox;

  /** The held events that neither are being read nor wait for a transaction. */
  private final NavigableSet<Long> dueSequences;

  /** The held events whose read was given up. They are tried again when no other is due. */
  private final Queue<Long> stalledSequences = new ArrayDeque<>();

  /** The sources that the running lookup has given up. */
  private final Set<ShardId> stalledSources = new HashSet<>();

  private @Nullable CommandLookup runningLookup;
  private boolean isWritable;

  HeldEventResolver(
      SessionShardContext context,
      CommandCache commands,
      HeldEvents held,
      OperationLog log,
      Outbox outbox) {
    this.context = context;
    this.commands = commands;
    this.held = held;
    this.log = log;
    this.outbox = outbox;
    dueSequences = new TreeSet<>(held.listSequences());
    dueSequences.removeIf(held::isRange);
  }

  /** The next tick reads the record of the held event {@code sequence}. */
  void addSequence(long sequence) {
    dueSequences.add(sequence);
  }

  void onTick(boolean isShardWritable) {
    isWritable = isShardWritable;
    ShardId stalled =
        runningLookup == null
            ? null
            : runningLookup.findStalledSource(context.config().timeouts().requestTimeout());
    if (runningLookup != null && stalled != null) {
      stalledSources.add(stalled);
      runningLookup.skipStalledSource();
    }
    if (runningLookup == null && dueSequences.isEmpty()) {
      while (dueSequences.size() < MAX_EVENT_COUNT && !stalledSequences.isEmpty()) {
        dueSequences.add(stalledSequences.remove());
      }
    }
    startLookup();
  }

  private void startLookup() {
    if (runningLookup != null || !isWritable || dueSequences.isEmpty() || log.isClosed()) {
      return;
    }
    CommandLookup lookup = new CommandLookup(context, commands, () -> !log.isClosed());
    runningLookup = lookup;
    Map<Long, OutboxEvent> events = new LinkedHashMap<>();
    while (events.size() < MAX_EVENT_COUNT && !dueSequences.isEmpty()) {
      long sequence = dueSequences.removeFirst();
      OutboxEvent event = held.readEvent(sequence);
      events.put(sequence, event);
      lookup.addKey(createKey(event));
    }
    lookup.startReads(
        () -> {
          events.forEach((sequence, event) -> resolveEvent(sequence, event, lookup));
          runningLookup = null;
          stalledSources.clear();
          context.loop().executeInNextCycle(this::startLookup);
        });
  }

  private void resolveEvent(long sequence, OutboxEvent event, CommandLookup lookup) {
    CommandCache.Key key = createKey(event);
    SourceMessage message = lookup.findCommand(key);
    if (message == null && stalledSources.contains(key.source())) {
      stalledSequences.add(sequence);
      return;
    }
    if (message != null && message.isUndecided()) {
      context
          .logReader()
          .getTransactions()
          .awaitOutcome(key.source(), message, () -> !log.isClosed(), () -> addSequence(sequence));
      return;
    }
    // A shard that still exists says whether a deleted record may have been aborted.
    if (message == null
        ? context.logReader().isSourceDeleted(key.source())
        : message.hasUnknownOutcome()) {
      outbox.countLostEvents(EventQueue.Id.DELIVERIES, 1);
    } else if (message == null || !message.isAborted()) {
      outbox.queueEvent(EventQueue.Id.DELIVERIES, event);
    }
    log.appendOperation(new SessionOperation.ChangeEvents(new EventChange.Release(sequence)));
  }

  private static CommandCache.Key createKey(OutboxEvent event) {
    OutboxEvent.CommandReference command = requireNonNull(EventEncoder.findCommand(event));
    return new CommandCache.Key(command.source(), command.offset());
  }
}
