package io.onelog.metadata.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.disk.FileSystem;
import io.onelog.core.time.AgeReference;
import io.onelog.core.time.ElapsedTimeline;
import io.onelog.metadata.consensus.ChecksumFrame;
import io.onelog.testkit.Simulator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class AgreedTimeFileTest {
  private static final long START_MILLIS = 1_700_000_000_000L;

  /** From the encoder of version 1: 100 s with steps of 2.5 s, a restart of 20 s and an outage. */
  private static final String VERSION_1_PAYLOAD =
      "01c0bab7fef96204d0afabfef962f0ceabfef9620000a0bcacfef962e0f4aefef96202008091b0fef962a0ad"
          + "b1fef9620400c0c9b2fef962a8d1b2fef9620001f69fabfef9628aa0abfef9620001010204060a04626f6f74";

  @Test
  void shouldReadSavedTimeOfVersion0() throws IOException {
    byte[] payload = ByteBuffer.allocate(16).putLong(START_MILLIS).putLong(5).array();

    assertThat(readContents(payload).clusterMillis()).isEqualTo(START_MILLIS);
  }

  @Test
  void shouldKeepTheAgesOfTimestampsFromBeforeTheGapsOfVersion1() throws IOException {
    AgreedTimeFile.Contents contents = readContents(HexFormat.of().parseHex(VERSION_1_PAYLOAD));

    ElapsedTimeline timeline = contents.elapsed().timeline();
    long nowMillis = contents.elapsed().agreedMillis();
    assertThat(contents.hostBootId()).isEqualTo("boot");
    assertThat(timeline.stepOffsetMillis()).isZero();
    assertThat(
            new AgeReference(nowMillis, timeline.downtimes(), false).computeAgeMillis(START_MILLIS))
        .isEqualTo(97_500);
    assertThat(new AgeReference(nowMillis, timeline.downtimes(), true).subtractAge(77_500))
        .isEqualTo(START_MILLIS);
  }

  private static AgreedTimeFile.Contents readContents(byte[] payload) throws IOException {
    FileSystem fileSystem = new Simulator(1).getHost("node").startProcess().getFileSystem();
    fileSystem.replaceFile("agreed-time", ChecksumFrame.wrap(payload));
    return new AgreedTimeFile(fileSystem).readTime();
  }
}
