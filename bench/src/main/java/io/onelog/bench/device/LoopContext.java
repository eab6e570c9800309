package io.onelog.bench.device;

import io.onelog.bench.audit.Findings;
import io.onelog.bench.audit.Ledgers.SendLedger;
import io.onelog.bench.audit.SequenceTracker;
import io.onelog.bench.metrics.Latency;
import io.onelog.bench.metrics.LatencyRecorder;
import io.onelog.bench.task.TaskContext;
import io.onelog.bench.workload.DeviceRange;
import io.onelog.bench.workload.PayloadCodec;

/** What the devices of one event loop share. */
record LoopContext(
    TaskContext task,
    Connector connector,
    LoadBalancer balancer,
    ReconnectQueue reconnects,
    PayloadCodec readingCodec,
    PayloadCodec commandCodec,
    LatencyRecorder acknowledgmentLatency,
    LatencyRecorder commandLatency,
    StormRecorder storm,
    SendLedger readings,
    SequenceTracker commands) {

  static LoopContext create(TaskContext task, Connector connector, DeviceRange devices) {
    return new LoopContext(
        task,
        connector,
        new LoadBalancer(task.plan().mqttAddresses()),
        new ReconnectQueue(connector),
        task.plan().createReadingCodec(),
        task.plan().createCommandCodec(),
        task.metrics().createRecorder(Latency.ACKNOWLEDGMENT),
        task.metrics().createRecorder(Latency.COMMAND),
        new StormRecorder(task, devices),
        SendLedger.createEmpty(devices),
        new SequenceTracker(Findings.COMMANDS, devices, task.findings()));
  }

  /** Starts to connect {@code device} to the address that the load balancer chooses. */
  MqttClientConnection openConnection(
      int device, boolean persistent, MqttClientConnection.Listener listener) {
    MqttClientConnection connection =
        new MqttClientConnection(
            task,
            balancer.chooseAddress(),
            MqttPackets.createConnect(task.plan(), device, persistent),
            listener);
    connector.connect(device, connection);
    return connection;
  }
}
