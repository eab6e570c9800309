package io.onelog.bench.metrics;

/**
 * The usage of some broker threads during an interval.
 *
 * @param voluntarySwitches how often a thread went to sleep, and so had to be woken
 * @param involuntarySwitches how often a thread was preempted
 */
public record ThreadUsage(
    long userTicks, long systemTicks, long voluntarySwitches, long involuntarySwitches) {
  public static final ThreadUsage NONE = new ThreadUsage(0, 0, 0, 0);
  public static final String OTHER_GROUP = "other";

  /** Returns the group of a thread: its name up to the first number, or its job in the JVM. */
  public static String getGroupName(String threadName) {
    if (threadName.matches("(GC Thread|G1 |VM Thread|Z[A-Z]).*")) {
      return "gc";
    } else if (threadName.matches("C[12] Compiler.*")) {
      return "compiler";
    }
    String prefix = threadName.replaceFirst("[-#_ ]*([0-9].*)?$", "");
    return prefix.isEmpty() ? OTHER_GROUP : prefix;
  }

  /** Returns the component-wise sum. */
  public ThreadUsage add(ThreadUsage other) {
    return new ThreadUsage(
        userTicks + other.userTicks,
        systemTicks + other.systemTicks,
        voluntarySwitches + other.voluntarySwitches,
        involuntarySwitches + other.involuntarySwitches);
  }
}
