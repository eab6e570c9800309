package io.onelog.kafka.admin;

import io.onelog.metadata.load.ReplicaSample;
import io.onelog.transaction.server.TransactionConfig;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * What the admin APIs need from the rest of this node. Every method and callback runs on the main
 * loop, and each callback runs exactly once.
 */
public interface LocalNode {
  /**
   * The local replicas and their disk.
   *
   * @param totalBytes -1 if the disk cannot be measured, as is {@code usableBytes}
   */
  record StorageUsage(List<ReplicaSample> replicas, long totalBytes, long usableBytes) {}

  /** Returns the absolute path of the data directory. */
  String getDataDirectory();

  TransactionConfig getTransactionConfig();

  /** Returns the term of the controller's last known leader. */
  long getControllerTerm();

  void measureStorage(Consumer<StorageUsage> callback);

  /** Gets the last index that the voter of {@code nodeId} has applied, or -1 without an answer. */
  void fetchVoterIndex(int nodeId, LongConsumer callback);

  /** Gets the ids of the nodes that may still grant what this node's rules no longer allow. */
  void enforceAccess(Consumer<List<Integer>> callback);

  /**
   * Waits until this node's {@code events} settings hold for all further records, or else gets the
   * reason.
   */
  void confirmEventSettings(Consumer<Optional<String>> callback);
}
