package io.onelog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.server.config.ConfigException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartupChecksTest {
  @TempDir private Path directory;

  @Test
  void shouldLeaveNoFileInAUsableTemporaryDirectory() {
    StartupChecks.checkTemporaryDirectory(directory);

    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void shouldNameATemporaryDirectoryThatCannotBeWritten() {
    Path missingDirectory = directory.resolve("missing");

    assertThatThrownBy(() -> StartupChecks.checkTemporaryDirectory(missingDirectory))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(missingDirectory + " cannot be written")
        .hasMessageContaining("-Djava.io.tmpdir");
  }
}
