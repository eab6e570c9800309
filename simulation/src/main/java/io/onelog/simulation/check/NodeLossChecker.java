package io.onelog.simulation.check;

import io.onelog.metadata.ShardInfo;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.History;
import io.onelog.simulation.history.ObservedSubscription;
import io.onelog.simulation.history.SimulatedMessage;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * P6: the loss of a storage node disconnects no device elsewhere and rebalances no group. Under any
 * fault, a duplicate needs a resend by the device or a new connection.
 */
final class NodeLossChecker extends Checker {
  private record Receipt(
      ObservedSubscription subscription, long connectionId, SimulatedMessage message) {}

  private final History history;
  private final Map<Receipt, Integer> receiptCounts = new LinkedHashMap<>();
  private int lostNodeId = ShardInfo.NO_NODE;

  NodeLossChecker(History history) {
    super("P6");
    this.history = history;
  }

  @Override
  public void onEvent(Event event) {
    switch (event) {
      case Event.NodeLost(int nodeId) -> lostNodeId = nodeId;
      case Event.FaultsRepaired _ -> lostNodeId = ShardInfo.NO_NODE;
      case Event.Disconnected lost ->
          require(
              lostNodeId == ShardInfo.NO_NODE || lostNodeId == lost.nodeId(),
              lost,
              " follows the loss of node ",
              lostNodeId);
      case Event.RebalanceStarted rebalance ->
          require(
              lostNodeId == ShardInfo.NO_NODE, rebalance, " follows the loss of node ", lostNodeId);
      case Event.Delivered delivered ->
          receiptCounts.merge(
              new Receipt(delivered.subscription(), delivered.connectionId(), delivered.message()),
              1,
              Integer::sum);
      default -> {}
    }
  }

  @Override
  public void checkHistory() {
    for (SimulatedMessage message : history.getMessages()) {
      require(
          message.getOffsets().size() <= message.getTransmissionCount(),
          message,
          " was sent only ",
          message.getTransmissionCount(),
          " times");
    }
    receiptCounts.forEach(
        (receipt, count) ->
            require(
                count <= receipt.message().getOffsets().size(),
                receipt,
                " happened ",
                count,
                " times"));
  }
}
