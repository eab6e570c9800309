package io.onelog.metadata.ratis;

import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;

/** Ratis peer ids of the form {@code NODE_ID-VOTER_ID}, with the voter id in hexadecimal. */
final class PeerIds {
  private PeerIds() {}

  static RaftPeer createPeer(int nodeId, long voterId) {
    return RaftPeer.newBuilder().setId(nodeId + "-" + Long.toHexString(voterId)).build();
  }

  static int getNodeId(RaftPeerId peerId) {
    String text = peerId.toString();
    return Integer.parseInt(text.substring(0, text.indexOf('-')));
  }
}
