package io.onelog.simulation.check;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.StreamInfo;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Event;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Offsets and held QoS 2 packet ids outlive a stream's deletion, and its shards do not. */
final class DeletionChecker extends Checker {
  private final SimulatedCluster cluster;
  private final Coverage coverage;
  private final Map<TopicPartition, Event.RecreatedTopicWritten> lastWrites = new HashMap<>();
  private final Map<Integer, Event.ResentMessageStored> firstCopies = new HashMap<>();

  DeletionChecker(SimulatedCluster cluster, Coverage coverage) {
    super("deletion");
    this.cluster = cluster;
    this.coverage = coverage;
  }

  @Override
  public void onEvent(Event event) {
    switch (event) {
      case Event.RecreatedTopicWritten write -> {
        Event.RecreatedTopicWritten last = lastWrites.put(write.partition(), write);
        if (last != null
            && !last.groupId().equals(write.groupId())
            && doGroupsCoexist(last.groupId(), write.groupId())) {
          coverage.increment("kafka.continued_offsets");
          require(write.offset() > last.offset(), write, " reuses an offset up to ", last);
        }
      }
      case Event.ResentMessageStored copy -> {
        Event first = firstCopies.computeIfAbsent(copy.messageNumber(), _ -> copy);
        require(first.equals(copy), copy, " repeats ", first);
      }
      default -> {}
    }
  }

  @Override
  public @Nullable String findObligation() {
    List<StreamInfo> sealedStreams = cluster.getMetadata().getSealedStreams();
    return sealedStreams.isEmpty() ? null : "sealed streams remain: " + sealedStreams;
  }

  /**
   * The later group begins after its topic's creation, at which the earlier one may have expired.
   */
  private boolean doGroupsCoexist(String earlierGroupId, String laterGroupId) {
    return cluster.getNodes().stream()
        .filter(node -> node.getNode() != null)
        .map(node -> requireNonNull(node.getNode()).getMetadataService().getClient().getGroups())
        .anyMatch(
            groups ->
                groups.getGroup(earlierGroupId) != null && groups.getGroup(laterGroupId) != null);
  }
}
