package io.onelog.kafka.site;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.metadata.Command;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.NodeInfo;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the site ports of this node's descriptor equal to the configured ones. On the main loop.
 */
public final class SitePortAnnouncer {
  private static final Logger LOG = LoggerFactory.getLogger(SitePortAnnouncer.class);

  private final VersionGate gate;
  private final MetadataClient metadata;
  private final Map<String, Integer> ports;
  private boolean isSubmitting;
  private boolean hasWarned;

  public SitePortAnnouncer(VersionGate gate, MetadataClient metadata, Map<String, Integer> ports) {
    this.gate = gate;
    this.metadata = metadata;
    this.ports = ports;
    if (!ports.isEmpty()) {
      metadata.addListener(_ -> announcePorts());
    }
  }

  /** Must be called periodically, which also repeats a failed command. */
  public void announcePorts() {
    NodeInfo node = metadata.getMetadata().getNode(metadata.getNodeId());
    if (node == null
        || metadata.getIncarnation() == 0
        || isSubmitting
        || node.descriptor().kafkaSitePorts().equals(ports)) {
      return;
    }
    if (gate.isActive(ClusterVersion.V3)) {
      isSubmitting = true;
      metadata.submit(new Command.SetKafkaSitePorts(ports), _ -> isSubmitting = false);
    } else if (!hasWarned) {
      hasWarned = true;
      LOG.warn("kafka.site_ports stay closed until the upgrade to cluster version 3 is finalized");
    }
  }
}
