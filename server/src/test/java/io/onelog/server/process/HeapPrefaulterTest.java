package io.onelog.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.management.ManagementFactory;
import java.util.Arrays;
import javax.management.JMException;
import org.junit.jupiter.api.Test;

class HeapPrefaulterTest {
  @Test
  void shouldPopulateCommittedHeapAndKeepItsContents() throws JMException {
    assumeTrue(
        ManagementFactory.getGarbageCollectorMXBeans().getFirst().getName().startsWith("G1"));
    Runtime.Version kernel =
        Runtime.Version.parse(
            System.getProperty("os.version").replaceFirst("^(\\d+\\.\\d+).*", "$1.1"));
    assumeTrue(kernel.compareTo(Runtime.Version.parse("5.14")) >= 0);
    byte[] contents = new byte[1 << 20];
    Arrays.fill(contents, (byte) 7);

    long populatedBytes = HeapPrefaulter.create().populateHeap();

    assertThat(populatedBytes).isPositive().isLessThanOrEqualTo(Runtime.getRuntime().maxMemory());
    assertThat(contents).containsOnly(7);
  }
}
