package io.onelog.replication.leader;

import io.onelog.core.codec.WireWriter;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.protocol.Append;
import io.onelog.replication.protocol.AppendFrame;
import io.onelog.storage.WriteCapacity;
import io.onelog.transport.Lane;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * What all leaders of this node send to one follower node. The live lane has a window of bytes and
 * the bulk lane a number of slots. Both are released by durability, not by receipt, so a slow disk
 * on the follower pushes back.
 */
public final class PeerChannel {
  private final ReplicationContext context;
  private final int nodeId;
  private final WireWriter frame;
  private final Runnable sendRequester;
  private final Queue<FollowerLink> pendingLinks = new ArrayDeque<>();
  private final Queue<BulkTransfer> waitingTransfers = new ArrayDeque<>();
  private long inFlightBytes;
  private int activeTransferCount;
  private WriteCapacity writeCapacity = WriteCapacity.NORMAL;
  private boolean blockedByWindow;

  PeerChannel(ReplicationContext context, int nodeId, WireWriter frame, Runnable sendRequester) {
    this.context = context;
    this.nodeId = nodeId;
    this.frame = frame;
    this.sendRequester = sendRequester;
  }

  /** Records what the node's latest acknowledgment frame said about its disk. */
  public void setWriteCapacity(WriteCapacity writeCapacity) {
    this.writeCapacity = writeCapacity;
  }

  WriteCapacity getWriteCapacity() {
    return writeCapacity;
  }

  int getNodeId() {
    return nodeId;
  }

  /** Makes the next group commit call {@link FollowerLink#writeAppend}, without requesting it. */
  void addPendingLink(FollowerLink link) {
    pendingLinks.add(link);
  }

  boolean hasPendingLinks() {
    return !pendingLinks.isEmpty();
  }

  void requestSend() {
    sendRequester.run();
  }

  /** Returns whether more entries may be sent. If not, a send follows when the window opens. */
  boolean checkWindow() {
    blockedByWindow = inFlightBytes >= context.getLimits().peerWindowBytes();
    return !blockedByWindow;
  }

  void acquireWindow(long bytes) {
    inFlightBytes += bytes;
  }

  void releaseWindow(long bytes) {
    inFlightBytes -= bytes;
    if (blockedByWindow && checkWindow()) {
      requestSend();
    }
  }

  /** Visits each pending link once. A link that has more to send queues itself again. */
  void sendFrames() {
    frame.clear();
    for (int remaining = pendingLinks.size(); remaining > 0; remaining--) {
      pendingLinks.remove().writeAppend(frame);
      if (frame.getSize() >= context.getLimits().frameBytes()) {
        sendFrame(Lane.LIVE);
      }
    }
    if (frame.getSize() > 0) {
      sendFrame(Lane.LIVE);
    }
  }

  void sendCatchUpChunk(Append header, ByteBuffer entries) {
    context.countEvents(ReplicationEvent.CATCH_UP_BYTES, entries.remaining());
    int entriesPosition = header.beginAppend(frame.clear());
    Append.endAppend(frame.writeRaw(entries), entriesPosition);
    sendFrame(Lane.BULK);
  }

  /** Starts {@code transfer} when a slot is free. Slots rotate, so shards progress together. */
  void enqueueTransfer(BulkTransfer transfer) {
    waitingTransfers.add(transfer);
    startWaitingTransfers();
  }

  boolean hasTransfers() {
    return activeTransferCount > 0;
  }

  void endTransfer(BulkTransfer transfer, boolean wasStarted) {
    if (wasStarted) {
      activeTransferCount--;
      startWaitingTransfers();
    } else {
      waitingTransfers.remove(transfer);
    }
  }

  private void startWaitingTransfers() {
    while (activeTransferCount < context.getLimits().transfersPerPeer()
        && !waitingTransfers.isEmpty()) {
      activeTransferCount++;
      waitingTransfers.remove().start();
    }
  }

  private void sendFrame(Lane lane) {
    context.countEvent(ReplicationEvent.FRAMES_SENT);
    context.send(nodeId, lane, new AppendFrame(lane == Lane.BULK, frame.getView()));
    frame.clear();
  }
}
