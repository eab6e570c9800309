package io.onelog.bench.fault;

import static java.util.Objects.requireNonNull;

import io.onelog.bench.cluster.BrokerProcesses;
import io.onelog.bench.cluster.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Silently drops the cluster traffic of one node, which clients still reach. All nodes share one
 * address, so its connections are identified by port, and no node can open a new one.
 */
final class NetworkPartition {

  private NetworkPartition() {}

  /** Requires a new network namespace, so that the packet filter affects no other program. */
  static void prepareNamespace() throws IOException, InterruptedException {
    if (!Programs.runCommand("ip", "-brief", "link", "show", "up").isBlank()) {
      throw new IOException(
          "--fault=partition needs a new network namespace: unshare -rn scripts/benchmark ...");
    }
    try {
      Programs.runCommand("nft", "--version");
    } catch (IOException e) {
      throw new IOException("--fault=partition needs nft. On Debian: apt install nftables", e);
    }
    Programs.runCommand("ip", "link", "set", "lo", "up");
  }

  static void isolateNode(BrokerProcesses brokers, int nodeId, Duration duration)
      throws IOException, InterruptedException {
    String config = Files.readString(requireNonNull(brokers.getNode(nodeId).configFile()));
    List<String> clusterPorts = findPorts(config, "\"[0-9]+@[0-9.]+:([0-9]+)\"");
    // A line has the local address, the peer's address and the owner.
    String connectionPattern =
        ":([0-9]+) +\\S+:(?:%s) .*pid=%d,"
            .formatted(String.join("|", clusterPorts), brokers.getProcess(nodeId).pid());
    List<String> connectionPorts =
        findPorts(
            Programs.runCommand(
                "ss", "-Htnp", "dport = :" + String.join(" or dport = :", clusterPorts)),
            connectionPattern);
    String rules =
        """
      table ip partition {
        chain input {
          type filter hook input priority 0
          tcp dport { %1$s } tcp flags == syn drop
          tcp dport %2$s drop
          tcp sport %2$s drop
          tcp sport { %3$s } tcp dport { %1$s } drop
          tcp dport { %3$s } tcp sport { %1$s } drop
        }
      }
      """
            .formatted(
                String.join(",", clusterPorts),
                clusterPorts.get(nodeId),
                String.join(",", connectionPorts));
    Programs.runCommand("nft", rules);
    Thread.sleep(duration);
    Programs.runCommand("nft", "delete table ip partition");
  }

  private static List<String> findPorts(String text, String pattern) {
    return Pattern.compile(pattern).matcher(text).results().map(match -> match.group(1)).toList();
  }
}
