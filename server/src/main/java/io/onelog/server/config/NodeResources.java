package io.onelog.server.config;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.capacity.HeapShare;
import java.lang.management.ManagementFactory;

/**
 * The most that a node's process may use. The simulator supplies its own values.
 *
 * @param directBytes the limit of direct buffers
 * @param descriptorCount the limit of open files and sockets
 */
public record NodeResources(long heapBytes, long directBytes, int descriptorCount) {
  /** Resources that lower no default. */
  public static final NodeResources UNLIMITED =
      new NodeResources(
          NodeDescriptor.UNKNOWN_HEAP_BYTES, HeapShare.UNLIMITED_BYTES, Integer.MAX_VALUE);

  /** Returns the limits of this process. */
  public static NodeResources measureProcess() {
    long directBytes = readVmOption("MaxDirectMemorySize");
    long descriptorCount =
        ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
            .getMaxFileDescriptorCount();
    return new NodeResources(
        readVmOption("MaxHeapSize"),
        directBytes == 0 ? Runtime.getRuntime().maxMemory() : directBytes,
        Math.clamp(descriptorCount, 0, Integer.MAX_VALUE));
  }

  public NodeResources withHeapBytes(long bytes) {
    return new NodeResources(bytes, directBytes, descriptorCount);
  }

  private static long readVmOption(String name) {
    return Long.parseLong(
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption(name)
            .getValue());
  }
}
