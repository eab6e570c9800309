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
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    // The kernel would kill a process whose heap grows to the size of its machine or container.
    long heapBytes = Math.min(readVmOption("MaxHeapSize"), system.getTotalMemorySize() / 4 * 3);
    return new NodeResources(
        heapBytes,
        directBytes == 0 ? Runtime.getRuntime().maxMemory() : directBytes,
        Math.clamp(system.getMaxFileDescriptorCount(), 0, Integer.MAX_VALUE));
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
