package io.onelog.bench.control;

import io.onelog.bench.audit.Finding;
import io.onelog.bench.audit.Ledgers;
import io.onelog.bench.metrics.Counter;
import io.onelog.bench.metrics.Latency;
import io.onelog.bench.metrics.Sample;
import io.onelog.bench.workload.DeviceRange;
import io.onelog.bench.workload.RunPlan;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The control protocol. The order of messages is fixed, so they carry no type. They hold only
 * numbers, enumerations and broker addresses: nothing names a program, file or class.
 *
 * <pre>
 * worker            coordinator
 * Hello       --&gt;
 *             &lt;--   Assignment
 * Status      --&gt;                   repeated until the phase is FINISH
 *             &lt;--   Directive
 * Result      --&gt;
 * (closes after deleting its sessions and groups)
 * </pre>
 */
final class Messages {
  static final int PROTOCOL_VERSION = 6;

  private Messages() {}

  /** The phases of a run, in order. */
  enum Phase {
    /** Clients connect and subscribe. */
    PREPARE,
    /** Senders follow the schedule, and then complete their open exchanges. */
    RUN,
    /** After a timeout only: senders stop, so that the end offsets cover every acknowledgment. */
    STOP_SENDERS,
    /** Consumers read up to the end offsets, and the outcome of every command. */
    CATCH_UP,
    /** Workers report their ledgers. */
    FINISH
  }

  record Hello(int protocolVersion, WorkerRole role) {}

  /**
   * A worker's share of the run.
   *
   * @param producerCount the producers that share {@code devices} in the stream workload
   * @param startOffsets per partition, the end of the readings topic before the run
   */
  record Assignment(
      RunPlan plan,
      DeviceRange devices,
      DeviceRange offlineDevices,
      int producerCount,
      List<Integer> groups,
      List<Integer> scanners,
      long[] startOffsets,
      boolean subscribesToReadings,
      List<Integer> dispatchers,
      boolean readsOutcomes) {}

  /**
   * A worker's state. The flags are the conjunction over its tasks.
   *
   * @param counts totals since the assignment
   * @param samples the seconds that ended since the previous status
   * @param failure an error in the worker itself, which aborts the run
   */
  record Status(
      boolean ready,
      boolean drained,
      boolean caughtUp,
      Map<Counter, Long> counts,
      List<Sample> samples,
      @Nullable String failure) {
    static final Status INITIAL = new Status(false, false, false, Map.of(), List.of(), null);
  }

  /**
   * The coordinator's state.
   *
   * @param startNanos the start of the run on the coordinator's clock, from phase RUN
   * @param endOffsets per partition, the end of the readings topic, from phase CATCH_UP
   * @param acknowledgedCommandCount the total of all dispatchers, from phase CATCH_UP
   */
  record Directive(Phase phase, long startNanos, long[] endOffsets, long acknowledgedCommandCount) {
    Directive(Phase phase, long startNanos, long[] endOffsets) {
      this(phase, startNanos, endOffsets, 0);
    }

    static Directive createInitial() {
      return new Directive(Phase.PREPARE, 0, new long[0]);
    }
  }

  record Result(
      Ledgers ledgers,
      List<Finding> findings,
      Map<Counter, Long> counts,
      Map<Latency, String> histograms,
      Map<String, Long> longestStallNanos) {}
}
