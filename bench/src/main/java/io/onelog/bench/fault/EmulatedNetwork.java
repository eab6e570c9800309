package io.onelog.bench.fault;

import static java.util.Objects.requireNonNull;

import io.onelog.bench.cluster.BrokerProcesses;
import io.onelog.bench.cluster.ClusterFile;
import io.onelog.bench.cluster.ClusterSpec;
import io.onelog.bench.cluster.Programs;
import io.onelog.bench.workload.Addresses;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Delays and drops packets on the loopback interface of a {@link NetworkNamespace}.
 *
 * <p>All nodes share one address. So each has its own group id, and during a connection's handshake
 * both of its ends are stored in its conntrack mark. Kafka clients are in the site of node 0.
 * Devices are next to their gateways, and HTTP is never affected.
 */
public final class EmulatedNetwork implements AutoCloseable {
  /** In place of a node id, the load generator. */
  private static final int CLIENT_ID = -1;

  private static final int MAX_NODE_COUNT = 64;
  private static final int BITS_PER_END = 12;
  private static final int FAULT_QUEUE = 1;
  private static final int FIRST_SITE_QUEUE = 2;

  /** A queue's thread also runs the kernel's receive path, so one is too few at full load. */
  private static final int SITE_QUEUE_COUNT = 3;

  private final BrokerProcesses brokers;
  private final Duration siteRoundTrip;
  private final List<PacketDelayQueue> queues = new ArrayList<>();

  public EmulatedNetwork(BrokerProcesses brokers, Duration siteRoundTrip) {
    this.brokers = brokers;
    this.siteRoundTrip = siteRoundTrip;
  }

  /** Call it before the cluster starts, because only new connections are identified. */
  public static void markConnections() throws IOException, InterruptedException {
    StringBuilder clientRules = new StringBuilder();
    StringBuilder serverRules = new StringBuilder();
    for (int nodeId = 0; nodeId < MAX_NODE_COUNT; nodeId++) {
      String rule =
          "meta skgid "
              + (ClusterSpec.FIRST_GROUP_ID + nodeId)
              + " ct mark set ct mark | %d return\n";
      clientRules.append(rule.formatted(computeMark(nodeId, CLIENT_ID)));
      serverRules.append(rule.formatted(computeMark(CLIENT_ID, nodeId)));
    }
    runNft(
        """
        table ip bench {
          chain client {
            %s
          }
          chain server {
            %s
          }
          chain untracked { type filter hook output priority raw; }
          chain output {
            type filter hook output priority filter
            ct state untracked accept
            tcp flags & (syn | ack) == syn jump client
            tcp flags & (syn | ack) == syn | ack jump server
          }
          chain faults { type filter hook input priority -20; }
          chain sites { type filter hook input priority -30; }
        }
        """
            .formatted(clientRules, serverRules));
  }

  /** Starts to delay the packets between sites. */
  public void start() throws IOException, InterruptedException {
    List<Integer> nodeIds = brokers.listNodeIds();
    if (nodeIds.size() > MAX_NODE_COUNT) {
      throw new IllegalArgumentException(
          "sites and network faults allow at most " + MAX_NODE_COUNT + " nodes");
    }
    for (String ports :
        List.of(
            formatPorts(nodeIds, ClusterFile.Node::mqtt),
            formatPorts(nodeIds, ClusterFile.Node::http))) {
      addRule("untracked", "tcp sport " + ports + " notrack");
      addRule("untracked", "tcp dport " + ports + " notrack");
    }
    for (int index = 0; index < SITE_QUEUE_COUNT && siteRoundTrip.isPositive(); index++) {
      int remainder = index;
      openQueue(FIRST_SITE_QUEUE + index, siteRoundTrip);
      addLinkRule(
          "sites",
          (first, second) ->
              getSiteIndex(first) != getSiteIndex(second)
                  && Math.floorMod(first + second, SITE_QUEUE_COUNT) == remainder,
          "meta mark set " + (FIRST_SITE_QUEUE + index));
    }
  }

  /** Drops the packets between the two nodes. */
  void cutLink(int nodeId, int peerId) throws IOException, InterruptedException {
    addLinkRule("faults", (first, second) -> first == nodeId && second == peerId, "drop");
  }

  /** Drops the packets between the node and the other nodes. Clients still reach it. */
  void isolateNode(int nodeId) throws IOException, InterruptedException {
    addLinkRule("faults", (first, second) -> first == nodeId && second != CLIENT_ID, "drop");
  }

  /** Drops the packets between {@code nodeIds} and all other nodes, Kafka clients and devices. */
  void silenceNodes(List<Integer> nodeIds) throws IOException, InterruptedException {
    addLinkRule(
        "faults", (first, second) -> nodeIds.contains(first) && !nodeIds.contains(second), "drop");
    String ports = formatPorts(nodeIds, ClusterFile.Node::mqtt);
    addRule("faults", "tcp sport " + ports + " drop");
    addRule("faults", "tcp dport " + ports + " drop");
  }

  /** Drops {@code percent} of the node's packets, in each direction. */
  void dropPackets(int nodeId, int percent) throws IOException, InterruptedException {
    addLinkRule(
        "faults", (first, _) -> first == nodeId, "numgen random mod 100 < " + percent + " drop");
  }

  /** Sets the round trip of the node's connections. Call it at most once. */
  void delayPackets(int nodeId, Duration roundTrip) throws IOException, InterruptedException {
    openQueue(FAULT_QUEUE, roundTrip);
    addLinkRule("faults", (first, _) -> first == nodeId, "meta mark set " + FAULT_QUEUE);
  }

  /** Ends all faults. The delay between sites remains. */
  void clearFaults() throws IOException, InterruptedException {
    runNft("flush chain ip bench faults");
  }

  @Override
  public void close() {
    queues.forEach(PacketDelayQueue::close);
  }

  /** Delays the packets whose mark is {@code queueNumber}. */
  private void openQueue(int queueNumber, Duration roundTrip)
      throws IOException, InterruptedException {
    queues.add(new PacketDelayQueue(queueNumber, roundTrip.dividedBy(2)));
    // More kernels have this target than have the queue statement of nft.
    Programs.runCommand(
        "iptables -A INPUT -m mark --mark %1$d -j NFQUEUE --queue-num %1$d --queue-bypass"
            .formatted(queueNumber)
            .split(" "));
  }

  /**
   * Applies {@code statement} to each connection whose ends, in either order, match {@code link}.
   */
  private void addLinkRule(String chain, BiPredicate<Integer, Integer> link, String statement)
      throws IOException, InterruptedException {
    List<String> marks = new ArrayList<>();
    int nodeCount = brokers.listNodeIds().size();
    for (int first = CLIENT_ID; first < nodeCount; first++) {
      for (int second = 0; second < nodeCount; second++) {
        if (first != second && (link.test(first, second) || link.test(second, first))) {
          marks.add(Integer.toString(computeMark(first, second)));
        }
      }
    }
    if (!marks.isEmpty()) {
      addRule(chain, "ct mark { " + String.join(",", marks) + " } " + statement);
    }
  }

  private int getSiteIndex(int nodeId) {
    return brokers.getSpec().getSiteIndex(Math.max(0, nodeId));
  }

  private String formatPorts(
      List<Integer> nodeIds, Function<ClusterFile.Node, @Nullable String> address) {
    return nodeIds.stream()
        .map(id -> requireNonNull(address.apply(brokers.getNode(id))))
        .map(text -> Integer.toString(Addresses.resolve(text).getPort()))
        .collect(Collectors.joining(",", "{ ", " }"));
  }

  private static int computeMark(int clientId, int serverId) {
    return (clientId + 1) | ((serverId + 1) << BITS_PER_END);
  }

  private static void addRule(String chain, String rule) throws IOException, InterruptedException {
    runNft("add rule ip bench " + chain + " " + rule);
  }

  private static void runNft(String commands) throws IOException, InterruptedException {
    Programs.runCommand("nft", commands);
  }
}
