package io.onelog.transport;

import io.onelog.core.Environment;
import io.onelog.core.HostPort;
import org.agrona.collections.IntHashSet;

/** An endpoint on its own loop that reaches other nodes through its {@link NetworkMessenger}. */
final class AttachedMessenger extends EndpointMessenger {
  private final NetworkMessenger owner;
  private final FrameQueue outboundQueue;
  private final IntHashSet refusingNodeIds = new IntHashSet();

  /** {@code owner} and {@code relay} are called only in tasks on the owner's loop. */
  AttachedMessenger(
      Environment environment, Endpoint endpoint, NetworkMessenger owner, EndpointRelay relay) {
    super(environment, endpoint, owner.getProcess());
    this.owner = owner;
    this.outboundQueue = createQueue(owner.getLoop(), relay::sendFrames, this::reportOutboundLoss);
  }

  @Override
  public void setAddress(int nodeId, HostPort address) {
    executeOnOwner(() -> owner.setAddress(nodeId, address));
  }

  @Override
  public void setMovableAddress(int nodeId, HostPort address) {
    executeOnOwner(() -> owner.setMovableAddress(nodeId, address));
  }

  @Override
  public void probeNode(int nodeId, HostPort defaultAddress) {
    executeOnOwner(() -> owner.probeNode(nodeId, defaultAddress));
  }

  @Override
  public void setRelayId(int relayId) {
    executeOnOwner(() -> owner.getForwarder().setRelayId(getLocalEndpoint().instance(), relayId));
  }

  @Override
  public boolean isRefusingConnections(Endpoint peer) {
    return refusingNodeIds.contains(peer.nodeId());
  }

  @Override
  void sendToOtherNode(Endpoint peer, Lane lane, Message message) {
    writeFrame(
        EndpointRelay.writeRoute(outboundQueue.startFrame(), peer.nodeId(), lane, message),
        peer,
        message);
  }

  @Override
  void disconnectNode(int nodeId) {
    executeOnOwner(() -> owner.disconnectNode(nodeId));
  }

  void setRefusingConnections(int nodeId, boolean isRefusing) {
    if (isRefusing) {
      refusingNodeIds.add(nodeId);
    } else {
      refusingNodeIds.remove(nodeId);
    }
  }

  /** Runs {@code task} on the owner's loop, in order with this endpoint's messages. */
  void executeOnOwner(Runnable task) {
    outboundQueue.executeInOrder(task);
  }

  /** Another node learns of a loss only from a closed connection. */
  private void reportOutboundLoss() {
    for (int nodeId : listKnownNodeIds()) {
      if (nodeId != getLocalEndpoint().nodeId()) {
        owner.getLoop().execute(() -> owner.disconnectNode(nodeId));
        handleLinkEvent(nodeId, LinkEvent.DISCONNECTED);
        handleLinkEvent(nodeId, LinkEvent.BULK_DISCONNECTED);
      }
    }
  }
}
