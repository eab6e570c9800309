package io.onelog.transport.netty;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InputProbeTest {
  @ParameterizedTest
  @CsvSource({"1, 70, 0, false", "10, 700, 140, false", "10, 14000, 0, true", "0, 0, 50000, true"})
  void shouldNotTakeSmallPacketsInFlightForBacklog(
      int segmentCount, long inFlightBytes, int unsentBytes, boolean isBacklog) {
    long acknowledgedBytes = 1_000_000;
    long retransmittedBytes = 20_000;
    MemorySegment tcpInfo = MemorySegment.ofArray(new long[27]);
    tcpInfo.set(JAVA_INT, 24, segmentCount);
    tcpInfo.set(JAVA_LONG, 120, acknowledgedBytes);
    tcpInfo.set(JAVA_INT, 144, unsentBytes);
    tcpInfo.set(JAVA_LONG, 200, acknowledgedBytes + retransmittedBytes + inFlightBytes);
    tcpInfo.set(JAVA_LONG, 208, retransmittedBytes);

    assertThat(InputProbe.hasBacklog(tcpInfo)).isEqualTo(isBacklog);
  }
}
