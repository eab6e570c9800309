package io.onelog.simulation.fault;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.NodeRole;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.testkit.SimulatedDisk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The faults that destroy synced data. P1 covers one lost disk, so they all strike one node until
 * the cluster has fully recovered. A flipped bit may stay unnoticed, so that node then stays the
 * target.
 */
final class DataLossFaults {
  private static final Logger LOG = LoggerFactory.getLogger(DataLossFaults.class);

  private record Copy(SimulatedNode node, SimulatedDisk.Image image) {}

  private final RandomGenerator random;
  private final SimulatedCluster cluster;
  private final List<Copy> olderCopies = new ArrayList<>();
  private @Nullable SimulatedNode target;
  private @Nullable Copy recentCopy;
  private boolean hasLatentDamage;

  DataLossFaults(RandomGenerator random, SimulatedCluster cluster) {
    this.random = random;
    this.cluster = cluster;
  }

  boolean hasLatentDamage(SimulatedNode node) {
    return hasLatentDamage && node.equals(target);
  }

  SimulatedNode getTarget() {
    return requireNonNull(target);
  }

  /** Copies the disk of the next target. The copy is used after {@link #onRecovered}. */
  void copyDisk() {
    List<SimulatedNode> candidates =
        cluster.getNodes().stream()
            .filter(node -> node.hasRole(NodeRole.STORAGE) || node.hasRole(NodeRole.CONTROLLER))
            .toList();
    hasLatentDamage &= candidates.contains(target);
    SimulatedNode next =
        target != null && hasLatentDamage ? target : Draws.drawElement(random, candidates);
    recentCopy = new Copy(next, next.getHost().getDisk().copyImage());
  }

  /**
   * The cluster has been healthy since {@link #copyDisk}, for long enough to recognize that copy.
   */
  void onRecovered() {
    Copy copy = requireNonNull(recentCopy);
    olderCopies.add(copy);
    target = copy.node();
  }

  /** Returns the node that was struck, or null if the fault is not possible now. */
  @Nullable SimulatedNode destroyNode(Operator operator) {
    if (target == null
        || cluster.findNode(target.getId()) == null
        || operator.retireNode(target) == null) {
      return null;
    }
    stopTarget(target).erase();
    target.destroy();
    return target;
  }

  /** Returns the node that was struck, or null if the fault is not possible now. */
  @Nullable SimulatedNode eraseDisk() {
    if (target != null) {
      stopTarget(target).erase();
    }
    return target;
  }

  /** Returns the node that was struck, or null if the fault is not possible now. */
  @Nullable SimulatedNode restoreOlderDisk() {
    if (target != null) {
      List<Copy> copies = olderCopies.stream().filter(copy -> copy.node().equals(target)).toList();
      stopTarget(target).restoreImage(Draws.drawElement(random, copies).image());
    }
    return target;
  }

  /** Returns the node that was struck, or null if the fault is not possible now. */
  @Nullable SimulatedNode flipBits() {
    if (target == null) {
      return null;
    }
    SimulatedDisk disk = target.getHost().getDisk();
    List<String> paths =
        disk.listFiles().stream().filter(path -> disk.getFileSize(path) > 0).toList();
    for (int remaining = random.nextInt(1, 4); remaining > 0 && !paths.isEmpty(); remaining--) {
      String path = Draws.drawElement(random, paths);
      long bitIndex = random.nextLong((long) Byte.SIZE * disk.getFileSize(path));
      LOG.info("Flipping bitIndex={} of {}", bitIndex, path);
      disk.flipBit(path, bitIndex);
    }
    hasLatentDamage = true;
    target.recordDataLoss();
    return target;
  }

  /**
   * Overwrites a shard's oldest segment file with another shard's, whose entries are likely to have
   * the same indexes. Returns the node that was struck, or null if the fault is not possible now.
   */
  @Nullable SimulatedNode misdirectWrite() {
    if (target == null) {
      return null;
    }
    SimulatedDisk disk = target.getHost().getDisk();
    Map<String, String> oldestPathsByShard = new TreeMap<>();
    String suffix = random.nextBoolean() ? ".segment" : ".index";
    disk.listFiles().stream()
        .filter(path -> path.endsWith(suffix))
        .sorted()
        .forEach(
            path -> oldestPathsByShard.putIfAbsent(path.substring(0, path.lastIndexOf('-')), path));
    List<String> paths = new ArrayList<>(oldestPathsByShard.values());
    if (paths.size() < 2) {
      return null;
    }
    Collections.shuffle(paths, random);
    LOG.info("Overwriting {} with {}", paths.get(1), paths.get(0));
    disk.copySectors(paths.get(0), paths.get(1));
    hasLatentDamage = true;
    target.recordDataLoss();
    return target;
  }

  private SimulatedDisk stopTarget(SimulatedNode node) {
    if (random.nextBoolean()) {
      node.getProcess().crash();
    }
    node.getHost().losePower();
    node.recordDataLoss();
    return node.getHost().getDisk();
  }
}
