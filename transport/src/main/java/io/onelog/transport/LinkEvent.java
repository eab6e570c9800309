package io.onelog.transport;

/** A change of a {@link PeerLink}, which every endpoint of the node learns. */
enum LinkEvent {
  CONNECTED,
  DISCONNECTED,
  BULK_DISCONNECTED,
  REFUSED,
  /** The open live connection has delivered nothing for half of the silence timeout. */
  SILENT,
  /** It has delivered something after {@link #SILENT}. */
  RESUMED;

  boolean isLoss() {
    return this == DISCONNECTED || this == BULK_DISCONNECTED;
  }

  void notifyListener(PeerListener listener, Endpoint peer) {
    switch (this) {
      case CONNECTED -> listener.onConnected(peer);
      case DISCONNECTED -> listener.onDisconnected(peer);
      case BULK_DISCONNECTED -> listener.onBulkDisconnected(peer);
      case REFUSED -> listener.onConnectionRefused(peer);
      case SILENT, RESUMED -> {}
    }
  }
}
