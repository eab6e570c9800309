package io.onelog.replication.leader;

import io.onelog.core.codec.WireWriter;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.context.ReplicationEvent;
import io.onelog.replication.context.TransferSlots;
import io.onelog.replication.protocol.AckFrame;
import io.onelog.replication.protocol.Append;
import io.onelog.replication.protocol.AppendFrame;
import io.onelog.replication.protocol.RoleQuery;
import io.onelog.storage.WriteCapacity;
import io.onelog.transport.Lane;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * What all leaders of this loop send to one follower node. The live lane has this loop's share of a
 * window of bytes, and the bulk lane slots that all loops share. Both are released by durability,
 * not by receipt, so a slow disk on the follower pushes back.
 */
public final class PeerChannel {
  private final ReplicationContext context;
  private final int nodeId;
  private final WireWriter frame;
  private final Runnable sendRequester;
  private final Queue<FollowerLink> pendingLinks = new ArrayDeque<>();
  private final TransferSlots transferSlots;
  private final int windowBytes;
  private final RoleQueries roleQueries;
  private long roleVersion;
  private long inFlightBytes;
  private WriteCapacity writeCapacity = WriteCapacity.NORMAL;
  private long writableBytes;
  private boolean declinesLeadership;
  private int disconnectedNodeCount;
  private boolean blockedByWindow;

  PeerChannel(ReplicationContext context, int nodeId, WireWriter frame, Runnable sendRequester) {
    this.context = context;
    this.nodeId = nodeId;
    this.frame = frame;
    this.roleQueries = new RoleQueries(context, nodeId);
    this.sendRequester = sendRequester;
    this.transferSlots = context.getSharedState().getTransferSlots(nodeId);
    this.windowBytes = Math.ceilDiv(context.getLimits().peerWindowBytes(), context.getLoopCount());
  }

  /** Records what the node's latest acknowledgment frame said about its disk and its links. */
  public void setNodeState(AckFrame ackFrame) {
    roleVersion = ackFrame.roleVersion();
    writableBytes = ackFrame.writableBytes();
    declinesLeadership = ackFrame.declinesLeadership();
    disconnectedNodeCount = ackFrame.disconnectedNodeCount();
    if (ackFrame.writeCapacity() != writeCapacity) {
      writeCapacity = ackFrame.writeCapacity();
      context.advanceLinkStateVersion();
    }
  }

  public void onRoleReply(RoleQuery.Reply reply) {
    roleQueries.onReply(reply);
  }

  /** Returns the {@link AckFrame#roleVersion} of the latest frame. */
  long getRoleVersion() {
    return roleVersion;
  }

  /** Requests a round that sends a {@link RoleQuery} on behalf of {@code link}. */
  void queryRole(FollowerLink link, long round) {
    roleQueries.addWaiter(link, round);
    requestSend();
  }

  WriteCapacity getWriteCapacity() {
    return writeCapacity;
  }

  long getWritableBytes() {
    return writableBytes;
  }

  boolean declinesLeadership() {
    return declinesLeadership;
  }

  int getDisconnectedNodeCount() {
    return disconnectedNodeCount;
  }

  int getNodeId() {
    return nodeId;
  }

  /** Makes the next group commit call {@link FollowerLink#writeAppend}, without requesting it. */
  void addPendingLink(FollowerLink link) {
    pendingLinks.add(link);
  }

  void requestSend() {
    sendRequester.run();
  }

  /** Returns whether more entries may be sent. If not, a send follows when the window opens. */
  boolean checkWindow() {
    blockedByWindow = inFlightBytes >= windowBytes;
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
  void sendFrames(long roundTime, boolean isPaced) {
    roleQueries.sendQueryIfDue();
    frame.clear();
    for (int remaining = pendingLinks.size(); remaining > 0; remaining--) {
      pendingLinks.remove().writeAppend(frame);
      if (frame.getSize() >= context.getLimits().frameBytes()) {
        sendFrame(Lane.LIVE, roundTime, isPaced);
      }
    }
    if (frame.getSize() > 0) {
      sendFrame(Lane.LIVE, roundTime, isPaced);
    }
  }

  void sendCatchUpChunk(Append header, ByteBuffer entries) {
    context.countEvents(ReplicationEvent.CATCH_UP_BYTES, entries.remaining());
    int entriesPosition = header.beginAppend(frame.clear());
    Append.endAppend(frame.writeRaw(entries), entriesPosition);
    long nowNanos = context.getLoop().getMonotonicNanos();
    sendFrame(Lane.BULK, context.getSharedState().getRoundClock().getRoundTime(nowNanos), false);
  }

  TransferSlots getTransferSlots() {
    return transferSlots;
  }

  private void sendFrame(Lane lane, long roundTime, boolean isPaced) {
    context.countEvent(ReplicationEvent.FRAMES_SENT);
    context.send(
        nodeId, lane, new AppendFrame(lane == Lane.BULK, isPaced, roundTime, frame.getView()));
    frame.clear();
  }
}
