package io.onelog.kafka.cluster;

import io.onelog.kafka.protocol.KafkaRequest;
import java.util.function.BooleanSupplier;

/** Tells one loop whether the clients of a site belong on this node. */
public final class SiteAffinity {
  private final TopicDirectory directory;
  private final int nodeId;
  private final BooleanSupplier isIsolated;

  public SiteAffinity(TopicDirectory directory, int nodeId, BooleanSupplier isIsolated) {
    this.directory = directory;
    this.nodeId = nodeId;
    this.isIsolated = isIsolated;
  }

  public int getNodeId() {
    return nodeId;
  }

  /** An isolated node forwards nothing, and serves a site port as it does the ordinary one. */
  public boolean isIsolated() {
    return isIsolated.getAsBoolean();
  }

  /** Returns whether other nodes serve the clients of {@code site}. */
  public boolean isServedElsewhere(String site) {
    return !isIsolated() && !directory.getSiteView(site).isServing(nodeId);
  }

  /** Returns whether {@code request} should get an error that makes its client refresh. */
  public boolean isMisdirected(KafkaRequest request) {
    String site = request.getClientState().getSite();
    return site != null && isServedElsewhere(site);
  }
}
