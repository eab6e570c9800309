package io.onelog.metadata.load;

import io.onelog.core.Environment;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.DelayTracker;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.SlowNodeConfig;
import io.onelog.metadata.protocol.LatencyProbe;
import io.onelog.metadata.protocol.LatencyReport;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import io.onelog.transport.PeerListener;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Probes the peers of a storage node or voter, and sends its {@link LatencyReport}s. */
public final class LatencyReporter implements PeerListener {
  static final int PROBES_PER_REPORT = 5;

  /** A node probes those that follow it by id, so the traffic does not grow with the cluster. */
  private static final int MAX_PROBED_PEERS = 6;

  private static final class Peer {
    final NodeDescriptor node;
    final DelayTracker roundTrips;
    long sequence;

    Peer(NodeDescriptor node, EventLoop loop) {
      this.node = node;
      this.roundTrips = new DelayTracker(loop);
    }
  }

  private final EventLoop loop;
  private final VersionGate versionGate;
  private final NodeDescriptor node;
  private final Messenger messenger;
  private final MetadataClient client;
  private final DelayTracker loopDelays;
  private final DelayTracker syncDelays;
  private final SortedMap<Integer, Peer> peers = new TreeMap<>();

  /** The least round trip to each other site. It is never forgotten, or a slow link would pass. */
  private final Map<String, Long> distanceNanosByRack = new HashMap<>();

  private long probeCount;
  private long tickCount;

  public LatencyReporter(
      Environment environment,
      NodeDescriptor node,
      Messenger messenger,
      MetadataClient client,
      DelayTracker loopDelays,
      DelayTracker syncDelays) {
    this.loop = environment.loop();
    this.versionGate = environment.getVersionGate();
    this.node = node;
    this.messenger = messenger;
    this.client = client;
    this.loopDelays = loopDelays;
    this.syncDelays = syncDelays;
  }

  /** Returns whether {@code node} can lead a shard or the controller, so that its speed matters. */
  static boolean isMeasured(ClusterMetadata metadata, NodeInfo node) {
    return node.alive()
        && (node.hasRole(NodeRole.STORAGE)
            || metadata.getMembership().voters().contains(node.id()));
  }

  public void start(SlowNodeConfig config) {
    messenger.register(LatencyProbe.class, this::onProbe);
    messenger.addListener(this);
    loop.schedulePeriodic(config.probeInterval(), this::onTick);
  }

  @Override
  public void onDisconnected(Endpoint peer) {
    peers.remove(peer.nodeId());
  }

  private void onTick() {
    if (++tickCount % PROBES_PER_REPORT == 0) {
      ClusterMetadata metadata = client.getMetadata();
      NodeInfo self = metadata.getNode(node.id());
      LatencyReport report = takeReport();
      if (self == null || !isMeasured(metadata, self) || !versionGate.isActive(ClusterVersion.V3)) {
        peers.clear();
        return;
      }
      metadata.getMembership().voters().getNodeIds().stream()
          .filter(metadata::isAlive)
          .forEach(id -> messenger.send(Endpoint.ofNode(id), report));
      selectPeers(metadata);
    }
    peers.values().forEach(this::sendProbe);
  }

  /** A probe is repeated until it is answered, because a booting peer may drop it. */
  private void sendProbe(Peer peer) {
    if (!peer.roundTrips.isRunning()) {
      peer.roundTrips.startOperation();
      peer.sequence = ++probeCount;
    } else if (tickCount % PROBES_PER_REPORT != 0) {
      return;
    }
    messenger.send(Endpoint.ofNode(peer.node.id()), new LatencyProbe(peer.sequence, false));
  }

  private void onProbe(Endpoint sender, LatencyProbe probe) {
    if (!probe.isReply()) {
      // The probe of a node from another cluster activates no version here.
      if (versionGate.isActive(ClusterVersion.V3)) {
        messenger.send(sender, new LatencyProbe(probe.sequence(), true));
      }
      return;
    }
    Peer peer = peers.get(sender.nodeId());
    if (peer != null && peer.sequence == probe.sequence() && peer.roundTrips.isRunning()) {
      distanceNanosByRack.merge(peer.node.rack(), peer.roundTrips.finishOperation(), Math::min);
    }
  }

  private LatencyReport takeReport() {
    Map<Integer, Long> roundTripNanos = new TreeMap<>();
    peers.forEach(
        (id, peer) ->
            roundTripNanos.put(
                id, Math.max(0, peer.roundTrips.takeMaxNanos() - getDistanceNanos(peer.node))));
    return new LatencyReport(loopDelays.takeMaxNanos(), syncDelays.takeMaxNanos(), roundTripNanos);
  }

  /** Nodes without a rack are in one site. An unknown distance explains any delay. */
  private long getDistanceNanos(NodeDescriptor peer) {
    return peer.rack().equals(node.rack())
        ? 0
        : distanceNanosByRack.getOrDefault(peer.rack(), Long.MAX_VALUE);
  }

  private void selectPeers(ClusterMetadata metadata) {
    List<NodeInfo> selected =
        metadata.getNodes().stream()
            .filter(
                peer ->
                    peer.id() != node.id()
                        && isMeasured(metadata, peer)
                        && messenger.isConnected(peer.id()))
            .sorted(Comparator.comparing(peer -> peer.id() < node.id()))
            .limit(MAX_PROBED_PEERS)
            .toList();
    peers
        .values()
        .removeIf(peer -> selected.stream().noneMatch(info -> info.descriptor().equals(peer.node)));
    selected.forEach(
        peer -> peers.computeIfAbsent(peer.id(), _ -> new Peer(peer.descriptor(), loop)));
  }
}
