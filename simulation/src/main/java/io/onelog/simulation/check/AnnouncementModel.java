package io.onelog.simulation.check;

import io.onelog.core.ShardId;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.IncompleteBarriers;
import io.onelog.testkit.SimulatedLoop;
import io.onelog.testkit.SimulatedNetwork;
import io.onelog.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Derives which commits each storage process must have heard of, from the replicas' commit offsets
 * and the state of the network. It does not observe the announcements themselves.
 */
final class AnnouncementModel {
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  /** A longer gap between samples could hide a fault. */
  private static final long MAX_SAMPLE_GAP_NANOS = Duration.ofMillis(300).toNanos();

  /** One round of announcements, and its delivery. */
  private static final long ANNOUNCEMENT_DELAY_NANOS = Duration.ofMillis(1500).toNanos();

  /** A reconnect, and the rounds until unchanged offsets are repeated. */
  private static final long FIRST_ANNOUNCEMENT_DELAY_NANOS = Duration.ofSeconds(7).toNanos();

  /** With a longer delay, the small TCP windows of a simulation can queue messages for seconds. */
  private static final Duration MAX_NETWORK_DELAY = Duration.ofMillis(20);

  /** The resets are part of the key, so that each one starts another period of contact. */
  private record Link(
      SimulatedProcess sender, SimulatedProcess receiver, int resetCount, TopicPartition shard) {}

  /** At {@code sampleNanos}, the sender knew of every commit up to {@code committedNanos}. */
  private record Sample(long sampleNanos, long committedNanos) {}

  /** A period in which the sender has been an in-sync replica that the receiver can reach. */
  private record Contact(long startNanos, Queue<Sample> unannouncedSamples) {}

  private final SimulatedCluster cluster;
  private final IncompleteBarriers barriers;

  /** By commit offset, the latest time at which the shard's leader had not exceeded it. */
  private final Map<TopicPartition, TreeMap<Long, Long>> timesByShard = new HashMap<>();

  private Map<Link, Contact> contacts = Map.of();
  private long lastSampleNanos;

  AnnouncementModel(SimulatedCluster cluster, IncompleteBarriers barriers) {
    this.cluster = cluster;
    this.barriers = barriers;
  }

  void takeSample() {
    long nowNanos = cluster.getSimulator().getNowNanos();
    if (nowNanos - lastSampleNanos < SAMPLE_INTERVAL_NANOS) {
      return;
    }
    Map<Link, Contact> previousContacts =
        nowNanos - lastSampleNanos > MAX_SAMPLE_GAP_NANOS ? Map.of() : contacts;
    contacts = new HashMap<>();
    lastSampleNanos = nowNanos;
    List<SimulatedNode> nodes =
        cluster.getNodes(NodeRole.STORAGE).stream()
            .filter(AnnouncementModel::isResponsive)
            .toList();
    for (StreamInfo stream : cluster.getMetadata().getStreams()) {
      for (int index = 0; !stream.isInternal() && index < stream.getShardCount(); index++) {
        sampleShard(stream, index, nodes, previousContacts);
      }
    }
  }

  private void sampleShard(
      StreamInfo stream,
      int index,
      List<SimulatedNode> nodes,
      Map<Link, Contact> previousContacts) {
    TopicPartition shard = new TopicPartition(stream.name(), index);
    TreeMap<Long, Long> timesByOffset = timesByShard.computeIfAbsent(shard, _ -> new TreeMap<>());
    for (SimulatedNode sender : nodes) {
      Replica replica = sender.getReplica(new ShardId(stream.id(), index));
      if (replica == null || !replica.canServeReads()) {
        continue;
      }
      if (replica.isLeader()
          && replica.getLeaderEpoch() == stream.shards().get(index).leaderEpoch()) {
        // An accepted loss lowers the commit offset.
        timesByOffset.tailMap(replica.getCommitOffset()).clear();
        timesByOffset.put(replica.getCommitOffset(), lastSampleNanos);
      }
      Map.Entry<Long, Long> known = timesByOffset.floorEntry(replica.getCommitOffset());
      for (SimulatedNode receiver : nodes) {
        if (known != null && canAnnounce(sender, receiver)) {
          int resetCount =
              sender.getProcess().getConnectionResetCount()
                  + receiver.getProcess().getConnectionResetCount();
          Link link = new Link(sender.getProcess(), receiver.getProcess(), resetCount, shard);
          continueContact(link, previousContacts.get(link), known.getValue());
        }
      }
    }
  }

  private void continueContact(Link link, @Nullable Contact previous, long committedNanos) {
    Contact contact =
        previous == null ? new Contact(lastSampleNanos, new ArrayDeque<>()) : previous;
    contacts.put(link, contact);
    Queue<Sample> samples = contact.unannouncedSamples();
    samples.add(new Sample(lastSampleNanos, committedNanos));
    while (lastSampleNanos - contact.startNanos() >= FIRST_ANNOUNCEMENT_DELAY_NANOS
        && lastSampleNanos - samples.element().sampleNanos() >= ANNOUNCEMENT_DELAY_NANOS) {
      barriers.recordAnnouncement(
          link.receiver().getEnvironment().metrics(),
          link.shard(),
          samples.remove().committedNanos());
    }
  }

  private boolean canAnnounce(SimulatedNode sender, SimulatedNode receiver) {
    SimulatedNetwork network = cluster.getSimulator().getNetwork();
    String senderHost = sender.getHost().getName();
    String receiverHost = receiver.getHost().getName();
    StreamInfo sessions = sender.getMetadata().getSessionStream();
    return network.isReachable(senderHost, receiverHost)
        && network.isReachable(receiverHost, senderHost)
        && network.getMaxDelay().compareTo(MAX_NETWORK_DELAY) <= 0
        && sessions != null
        && sessions.shards().stream()
            .anyMatch(shard -> shard.replicas().contains(receiver.getId()));
  }

  private static boolean isResponsive(SimulatedNode node) {
    return node.isRunning()
        && node.getMetadata().getSessionStream() != null
        && node.getProcess().getLoops().stream().noneMatch(SimulatedLoop::isStalled);
  }
}
