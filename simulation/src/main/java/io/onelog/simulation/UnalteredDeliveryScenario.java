package io.onelog.simulation;

import io.onelog.metadata.TopicTemplate;
import io.onelog.simulation.client.Workload;
import io.onelog.simulation.client.mqtt.UnalteredDeliveryProbe;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;

/** Runs an {@link UnalteredDeliveryProbe} through faults, and derives a record from a command. */
final class UnalteredDeliveryScenario extends FocusedScenario {
  UnalteredDeliveryScenario(Simulation simulation) {
    super("unaltered-delivery", simulation);
  }

  @Override
  void runSteps() {
    // The template has no levels for the header that a stream processor has copied.
    TopicPartition totals =
        createStream(
            "totals",
            config -> config.withTemplate(TopicTemplate.parse("totals/{key}")),
            List.of());
    Header[] headers = {new RecordHeader("mqtt.topic", Utils.utf8("reset"))};
    kafka.appendRecord(totals, new SimpleRecord(0, Utils.utf8("d1"), Utils.utf8("42"), headers));

    Workload workload = simulation.getWorkload();
    workload.addClient("unaltered", UnalteredDeliveryProbe::new);
    workload.setLoadEnabled(true);
    simulator.runFor(SETTLE_DURATION);
    new RandomScenario(simulation).runOverlappingFaults();
  }
}
