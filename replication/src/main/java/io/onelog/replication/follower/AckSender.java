package io.onelog.replication.follower;

import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.protocol.Ack;
import io.onelog.replication.protocol.AckFrame;
import io.onelog.storage.ShardLog;
import io.onelog.storage.WriteCapacity;
import io.onelog.transport.Lane;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Collects the answers of a loop's followers during one I/O cycle, and sends one frame per leader
 * node.
 */
public final class AckSender {
  private static final class Outbox {
    final int nodeId;
    final List<Long> durableSteps = new ArrayList<>();
    final List<Ack> acks = new ArrayList<>();
    WriteCapacity reportedCapacity = WriteCapacity.NORMAL;

    Outbox(int nodeId) {
      this.nodeId = nodeId;
    }
  }

  private final ReplicationContext context;
  private final List<Outbox> outboxes = new ArrayList<>();
  private final Runnable flusher = this::flush;

  private record Step(int leaderId, long step, ShardLog lastLog, long lastIndex) {}

  private final Queue<Step> steps = new ArrayDeque<>();
  private final List<FollowerState> stepFollowers = new ArrayList<>();
  private boolean flushScheduled;

  public AckSender(ReplicationContext context) {
    this.context = context;
  }

  public void enqueueAck(int leaderId, Ack ack) {
    getOutbox(leaderId).acks.add(ack);
    scheduleFlush();
  }

  /** Sends the queued answers now, and tells leaders if this disk has filled up or recovered. */
  public void sendFrames() {
    while (!steps.isEmpty()
        && steps.element().lastLog().getDurableIndex() >= steps.element().lastIndex()) {
      Step step = steps.remove();
      getOutbox(step.leaderId()).durableSteps.add(step.step());
    }
    WriteCapacity capacity = context.getStore().getWriteCapacity();
    long incarnation = context.getMetadataClient().getIncarnation();
    for (Outbox outbox : outboxes) {
      if (!outbox.acks.isEmpty()
          || !outbox.durableSteps.isEmpty()
          || outbox.reportedCapacity != capacity) {
        outbox.reportedCapacity = capacity;
        context.send(
            outbox.nodeId,
            Lane.LIVE,
            new AckFrame(incarnation, capacity, outbox.acks, outbox.durableSteps));
        outbox.durableSteps.clear();
        outbox.acks.clear();
      }
    }
  }

  void addToStep(FollowerState follower) {
    stepFollowers.add(follower);
  }

  /** If all {@code appendCount} appends with entries have matched, one number acknowledges them. */
  public void endStep(int leaderId, long step, int appendCount) {
    if (appendCount > 0 && stepFollowers.size() == appendCount) {
      stepFollowers.forEach(FollowerState::suppressAck);
      ShardLog log = stepFollowers.getLast().getStoredLog();
      steps.add(new Step(leaderId, step, log, log.getLastIndex()));
    }
    stepFollowers.clear();
  }

  /** The prototype leaves the other shards of these steps to the leader's timeout. */
  void discardSteps() {
    steps.clear();
  }

  private void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      context.getLoop().execute(flusher);
    }
  }

  private void flush() {
    flushScheduled = false;

    sendFrames();
  }

  private Outbox getOutbox(int nodeId) {
    for (Outbox outbox : outboxes) {
      if (outbox.nodeId == nodeId) {
        return outbox;
      }
    }
    Outbox outbox = new Outbox(nodeId);
    outboxes.add(outbox);
    return outbox;
  }
}
