package io.onelog.server.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.onelog.core.os.NativeFunction;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.NotificationEmitter;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the kernel back the memory that G1 adds to the heap, on a thread of its own. The first touch
 * takes about 1 s per GiB in a virtual machine, which {@code -XX:+AlwaysPreTouch} spends inside the
 * collector's pause. See journal/3462-heap-growth-paused-nodes.md.
 */
public final class HeapPrefaulter {
  private static final Logger LOG = LoggerFactory.getLogger(HeapPrefaulter.class);

  /** The launcher sets it in place of {@code -XX:+AlwaysPreTouch}. */
  private static final String ENABLING_PROPERTY = "io.onelog.prefaultHeap";

  private static final Pattern HEAP_RANGE = Pattern.compile("garbage-first heap.*\\[0x(\\w+),");

  /** It changes no content, and fails for memory that is not committed. */
  private static final int MADV_POPULATE_WRITE = 23;

  /** One huge page. A call delays the other threads' changes to the process's mappings. */
  private static final long STEP_BYTES = 2 << 20;

  private final NativeFunction madvise =
      new NativeFunction("madvise", List.of(JAVA_LONG, JAVA_LONG, JAVA_INT));
  private final long heapAddress;
  private long populatedBytes;

  private HeapPrefaulter(long heapAddress) {
    this.heapAddress = heapAddress;
  }

  /** Call it once per process. */
  public static void startIfEnabled() {
    if (Boolean.getBoolean(ENABLING_PROPERTY)) {
      Thread.ofPlatform().name("heap-prefault").daemon().start(HeapPrefaulter::followHeapGrowth);
    }
  }

  static HeapPrefaulter create() throws JMException {
    Object heapInfo =
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "gcHeapInfo",
                new Object[0],
                new String[0]);
    Matcher range = HEAP_RANGE.matcher(String.valueOf(heapInfo));
    if (!range.find()) {
      throw new JMException("GC.heap_info has no address range of G1");
    }
    return new HeapPrefaulter(Long.parseUnsignedLong(range.group(1), 16));
  }

  /** Returns the size of the backed part. G1 commits its regions from the lowest address on. */
  long populateHeap() {
    long committedBytes = Runtime.getRuntime().totalMemory();
    populatedBytes = Math.min(populatedBytes, committedBytes);
    while (populatedBytes + STEP_BYTES <= committedBytes
        && madvise.call(heapAddress + populatedBytes, STEP_BYTES, MADV_POPULATE_WRITE) == 0) {
      populatedBytes += STEP_BYTES;
    }
    return populatedBytes;
  }

  private static void followHeapGrowth() {
    HeapPrefaulter prefaulter;
    try {
      prefaulter = create();
    } catch (JMException e) {
      // The JVM selects another collector for one core or for little memory.
      LOG.info("Only -XX:+AlwaysPreTouch would touch this heap before its use: {}", e.getMessage());
      return;
    }
    Semaphore collections = new Semaphore(0);
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      ((NotificationEmitter) collector)
          .addNotificationListener((_, _) -> collections.release(), null, null);
    }
    while (true) {
      prefaulter.populateHeap();
      collections.acquireUninterruptibly();
    }
  }
}
