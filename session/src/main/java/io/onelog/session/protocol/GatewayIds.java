package io.onelog.session.protocol;

/** The layout of {@link GatewayFrame#gatewayId}: 48 random bits, and the low 16 of the node id. */
public final class GatewayIds {
  private static final long NODE_ID_MASK = 0xFFFF;

  private GatewayIds() {}

  public static long createGatewayId(int nodeId, long randomBits) {
    return (randomBits & ~NODE_ID_MASK) | (nodeId & NODE_ID_MASK);
  }

  /** Returns the low 16 bits of the node id. */
  public static int getNodeId(long gatewayId) {
    return (int) (gatewayId & NODE_ID_MASK);
  }

  /** Node ids with equal low bits match each other's gateways, so safety must not depend on it. */
  public static boolean isOnNode(long gatewayId, int nodeId) {
    return ((gatewayId ^ nodeId) & NODE_ID_MASK) == 0;
  }
}
