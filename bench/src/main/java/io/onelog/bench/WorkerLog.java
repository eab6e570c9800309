package io.onelog.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.onelog.bench.control.WorkerListener;
import io.onelog.bench.metrics.Sample;
import io.onelog.bench.report.Timeline;
import java.io.PrintWriter;

/** Prints when the measurement begins, and on request the progress for scripts/scale-timing. */
final class WorkerLog implements WorkerListener {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final PrintWriter output;
  private final boolean logsProgress;
  private final Timeline timeline = new Timeline(1, this::printEntry);
  private String setUpEvent = "";

  WorkerLog(PrintWriter output, boolean logsProgress) {
    this.logsProgress = logsProgress;
    this.output = output;
  }

  @Override
  public void onSetUp(boolean isReady) {
    String event = isReady ? "ready" : "preparing";
    if (logsProgress && !event.equals(setUpEvent)) {
      setUpEvent = event;
      output.println(createEvent(event));
    }
  }

  @Override
  public void onMeasurementStart() {
    output.println(logsProgress ? createEvent("measuring") : "Measuring");
  }

  @Override
  public void onSample(Sample sample) {
    if (logsProgress) {
      timeline.addSample(sample);
    }
  }

  private void printEntry(Timeline.Entry entry) {
    ObjectNode event = createEvent("second").put("second", entry.second());
    ObjectNode counts = event.putObject("counts");
    entry
        .counts()
        .forEach(
            (counter, count) -> {
              if (count > 0) {
                counts.put(counter.name(), count);
              }
            });
    ObjectNode latencies = event.putObject("latencies");
    entry
        .latencies()
        .forEach(
            (latency, summary) -> {
              if (summary.count() > 0) {
                latencies
                    .putArray(latency.name())
                    .add(summary.p50Ms())
                    .add(summary.p99Ms())
                    .add(summary.maxMs());
              }
            });
    output.println(event);
  }

  private static ObjectNode createEvent(String name) {
    return JSON.createObjectNode().put("event", name).put("time_ms", System.currentTimeMillis());
  }
}
