package io.onelog.replication.follower;

import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.protocol.Ack;
import io.onelog.replication.protocol.AckFrame;
import io.onelog.storage.WriteCapacity;
import io.onelog.transport.Lane;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects the answers of a loop's followers during one I/O cycle, and sends one frame per leader
 * node.
 */
public final class AckSender {
  /** A smaller change of the free space is reported only with the next acknowledgment. */
  private static final long MIN_SPACE_CHANGE_BYTES = 1 << 20;

  private static final class Outbox {
    final int nodeId;
    final List<Ack> acks = new ArrayList<>();
    WriteCapacity reportedCapacity = WriteCapacity.NORMAL;
    long roleVersion;
    long reportedWritableBytes;
    boolean hasDeclinedLeadership;
    int reportedDisconnectedNodeCount;

    Outbox(int nodeId) {
      this.nodeId = nodeId;
    }
  }

  private final ReplicationContext context;
  private final List<Outbox> outboxes = new ArrayList<>();
  private final Runnable flusher = this::flush;
  private boolean flushScheduled;

  public AckSender(ReplicationContext context) {
    this.context = context;
  }

  public void enqueueAck(int leaderId, Ack ack) {
    Outbox outbox = getOutbox(leaderId);
    if (outbox.acks.isEmpty()) {
      outbox.roleVersion = context.getRoleVersion();
    }
    outbox.acks.add(ack);
    scheduleFlush();
  }

  /**
   * Sends the queued answers now, and tells leaders if this disk has filled up, stalled or
   * recovered, or if its free space or its number of disconnected nodes has changed.
   */
  public void sendFrames() {
    WriteCapacity capacity = context.getStore().getWriteCapacity();
    long writableBytes = context.getStore().getWritableBytes();
    boolean declinesLeadership = context.declinesLeadership();
    int disconnectedNodeCount = context.getReachability().getDisconnectedNodeCount();
    long incarnation = context.getMetadataClient().getIncarnation();
    for (Outbox outbox : outboxes) {
      if (!outbox.acks.isEmpty()
          || outbox.reportedCapacity != capacity
          || outbox.hasDeclinedLeadership != declinesLeadership
          || ((Math.abs(writableBytes - outbox.reportedWritableBytes) >= MIN_SPACE_CHANGE_BYTES
                  || outbox.reportedDisconnectedNodeCount != disconnectedNodeCount)
              && context.getMetadata().isAlive(outbox.nodeId))) {
        outbox.reportedWritableBytes = writableBytes;
        outbox.hasDeclinedLeadership = declinesLeadership;
        outbox.reportedDisconnectedNodeCount = disconnectedNodeCount;
        outbox.reportedCapacity = capacity;
        context.send(
            outbox.nodeId,
            Lane.LIVE,
            new AckFrame(
                incarnation,
                capacity,
                writableBytes,
                declinesLeadership,
                disconnectedNodeCount,
                outbox.acks,
                outbox.roleVersion));
        outbox.acks.clear();
      }
    }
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
