package io.onelog.bench.device;

import io.onelog.bench.audit.Findings;
import io.onelog.bench.audit.Ledgers.SendLedger;
import io.onelog.bench.audit.SequenceTracker;
import io.onelog.bench.metrics.Latency;
import io.onelog.bench.metrics.LatencyRecorder;
import io.onelog.bench.task.TaskContext;
import io.onelog.bench.workload.DeviceRange;
import io.onelog.bench.workload.PayloadCodec;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** What the devices of one event loop share. */
record LoopContext(
    TaskContext task,
    Connector connector,
    PayloadCodec readingCodec,
    PayloadCodec commandCodec,
    LatencyRecorder acknowledgmentLatency,
    LatencyRecorder commandLatency,
    SendLedger readings,
    SequenceTracker commands) {

  static LoopContext create(TaskContext task, Connector connector, DeviceRange devices) {
    return new LoopContext(
        task,
        connector,
        task.plan().createReadingCodec(),
        task.plan().createCommandCodec(),
        task.metrics().createRecorder(Latency.ACKNOWLEDGMENT),
        task.metrics().createRecorder(Latency.COMMAND),
        SendLedger.createEmpty(devices),
        new SequenceTracker(Findings.COMMANDS, devices, task.findings()));
  }

  /** Starts to connect {@code device} to a random address, as a load balancer would choose it. */
  Connection openConnection(int device, boolean persistent, Connection.Listener listener) {
    List<String> addresses = task.plan().mqttAddresses();
    Connection connection =
        new Connection(
            task,
            addresses.get(ThreadLocalRandom.current().nextInt(addresses.size())),
            MqttPackets.createConnect(task.plan(), device, persistent),
            listener);
    connector.connect(device, connection);
    return connection;
  }
}
