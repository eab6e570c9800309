package io.onelog.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamConfig;
import io.onelog.server.admin.Query;
import io.onelog.server.admin.QueryResult;
import io.onelog.server.admin.ReadPosition;
import io.onelog.simulation.client.kafka.ScriptedTransactions;
import io.onelog.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/**
 * A read of each shard's last records counts records, from the ends that its first page saw. Its
 * later pages need only their tokens, although the logs grow and their leader is replaced.
 */
final class TailSearchScenario extends FocusedScenario {
  private static final String STREAM_NAME = "ledger";

  /** Their searches need more reads than one page allows. */
  private static final int SHARD_COUNT = 64;

  private static final int MAX_PAGE_COUNT = 200;

  private final Map<Integer, List<String>> expectedValues = new TreeMap<>();
  private final Map<Integer, List<String>> readValues = new TreeMap<>();
  private final Map<Integer, ReadPosition> positions = new TreeMap<>();

  TailSearchScenario(Simulation simulation) {
    super("tail-search", simulation);
  }

  @Override
  void runSteps() {
    List<SimulatedNode> nodes = cluster.getNodes(NodeRole.STORAGE);
    executeCommand(
        new Command.CreateStream(
            STREAM_NAME,
            SHARD_COUNT,
            StreamConfig.createDefault(STREAM_NAME),
            false,
            Collections.nCopies(SHARD_COUNT, nodes.stream().map(SimulatedNode::getId).toList())));
    simulation.recover();
    int tailCount = random.nextInt(1, 3);
    for (int index = 0; index < SHARD_COUNT; index++) {
      List<String> values = fillShard(new TopicPartition(STREAM_NAME, index));
      expectedValues.put(
          index, new ArrayList<>(values.subList(values.size() - tailCount, values.size())));
      readValues.put(index, new ArrayList<>());
      positions.put(index, ReadPosition.ofOffset(-1L - tailCount));
    }
    simulator.runFor(SETTLE_DURATION);

    readPages();
    long tokenCount = positions.values().stream().filter(each -> each.search() != null).count();
    simulation.getCoverage().add("history.tail_tokens", tokenCount);
    expectedValues.forEach(
        (index, values) ->
            values.addAll(appendValues(new TopicPartition(STREAM_NAME, index), 1).values()));
    stopNodes(List.of(nodes.getFirst()));
    simulation.recover();
    for (int count = 0; count < MAX_PAGE_COUNT && !readValues.equals(expectedValues); count++) {
      readPages();
    }

    expectedValues.forEach(
        (index, values) ->
            require(
                values.equals(readValues.get(index)),
                "shard %d gave %s, expected %s".formatted(index, readValues.get(index), values)));
  }

  /** Returns the visible values. An aborted transaction follows them. */
  private List<String> fillShard(TopicPartition partition) {
    List<String> values = new ArrayList<>(appendValues(partition, random.nextInt(6, 12)).values());
    ScriptedTransactions producer = new ScriptedTransactions(cluster, kafka, partition, "ledger");
    for (int count = random.nextInt(8, 16); count > 0; count--) {
      producer.appendRecord("key", "aborted");
    }
    producer.endTransaction(false);
    kafka.closeConnections();
    return values;
  }

  /** Reads one page from each leader. */
  private void readPages() {
    int streamId = cluster.getShardId(new TopicPartition(STREAM_NAME, 0)).streamId();
    for (SimulatedNode node : cluster.getNodes(NodeRole.STORAGE)) {
      Map<Integer, ReadPosition> led = new TreeMap<>(positions);
      led.keySet()
          .removeIf(
              index ->
                  cluster.getMetadata().getLeaderId(new ShardId(streamId, index)) != node.getId());
      List<QueryResult> results = new ArrayList<>();
      simulation
          .getQueries()
          .sendQuery(
              node, new Query.ReadRecords(streamId, led, null, null, 1_000, null), results::add);
      waitUntil(() -> !results.isEmpty(), () -> node + " has not answered");
      if (results.getFirst() instanceof QueryResult.Records page) {
        positions.putAll(page.nextOffsets());
        for (QueryResult.StoredRecord record : page.records()) {
          requireNonNull(readValues.get(record.shardIndex()))
              .add(new String(requireNonNull(record.value()), UTF_8));
        }
      }
    }
  }
}
