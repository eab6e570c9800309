package io.onelog.transport.netty;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * Assigns loops to as few threads as their load needs. It adds threads at once, and removes one
 * only after a lasting decline. A load is the fraction of the time for which a loop or thread was
 * busy.
 */
final class LoopBalancer {
  private static final double MAX_LOAD = 0.8;
  private static final double TARGET_LOAD = 0.65;

  /** Threads that are this busy may hide any amount of waiting work. */
  private static final double SATURATED_LOAD = 0.95;

  private static final int SAMPLES_BEFORE_REMOVAL = 10;

  private final int maxThreadCount;
  private int threadCount = 1;
  private int lowSampleCount;

  LoopBalancer(int maxThreadCount) {
    this.maxThreadCount = maxThreadCount;
  }

  /** Returns the thread index of each loop, given its load and its {@code current} index. */
  int[] computeAssignment(double[] loads, int[] current) {
    double totalLoad = Arrays.stream(loads).sum();
    double peakLoad = computePeakLoad(loads, current);
    if (peakLoad > MAX_LOAD) {
      lowSampleCount = 0;
      int neededCount =
          totalLoad > SATURATED_LOAD * threadCount
              ? 2 * threadCount
              : Math.max(threadCount, (int) Math.ceil(totalLoad / TARGET_LOAD));
      // Loops are indivisible, so one more thread may not lower the peak although two do.
      int[] assignment = tryAssignment(loads, neededCount, 0.9 * peakLoad, current);
      while (Arrays.equals(assignment, current)
          && neededCount < Math.min(maxThreadCount, loads.length)) {
        assignment = tryAssignment(loads, ++neededCount, 0.9 * peakLoad, current);
      }
      return assignment;
    }
    lowSampleCount = totalLoad < TARGET_LOAD * (threadCount - 1) ? lowSampleCount + 1 : 0;
    if (lowSampleCount < SAMPLES_BEFORE_REMOVAL) {
      return current;
    }
    lowSampleCount = 0;
    return tryAssignment(loads, threadCount - 1, MAX_LOAD, current);
  }

  /** Returns the assignment that uses every thread. The first loop shares its thread last. */
  int[] computeWidestAssignment(int loopCount) {
    lowSampleCount = 0;
    threadCount = Math.min(maxThreadCount, loopCount);
    return IntStream.range(0, loopCount)
        .map(
            index ->
                index == 0 || threadCount == 1 ? 0 : threadCount - 1 - (index - 1) % threadCount)
        .toArray();
  }

  /** Gives each loop, the busiest first, to the thread with the least load so far. */
  private int[] tryAssignment(
      double[] loads, int requestedCount, double maxPeakLoad, int[] current) {
    double[] threadLoads =
        new double[Math.min(requestedCount, Math.min(maxThreadCount, loads.length))];
    int[] assignment = new int[loads.length];
    for (int loopIndex :
        IntStream.range(0, loads.length)
            .boxed()
            .sorted(Comparator.comparingDouble(index -> -loads[index]))
            .toList()) {
      int threadIndex = 0;
      for (int candidate = 1; candidate < threadLoads.length; candidate++) {
        if (threadLoads[candidate] < threadLoads[threadIndex]) {
          threadIndex = candidate;
        }
      }
      assignment[loopIndex] = threadIndex;
      threadLoads[threadIndex] += loads[loopIndex];
    }
    if (computePeakLoad(loads, assignment) > maxPeakLoad) {
      return current;
    }
    threadCount = threadLoads.length;
    return assignment;
  }

  /** Returns the highest load of a thread with several loops, which a move could relieve. */
  private static double computePeakLoad(double[] loads, int[] assignment) {
    double[] threadLoads = new double[loads.length];
    int[] loopCounts = new int[loads.length];
    double peakLoad = 0;
    for (int index = 0; index < loads.length; index++) {
      int threadIndex = assignment[index];
      threadLoads[threadIndex] += loads[index];
      if (++loopCounts[threadIndex] > 1) {
        peakLoad = Math.max(peakLoad, threadLoads[threadIndex]);
      }
    }
    return peakLoad;
  }
}
