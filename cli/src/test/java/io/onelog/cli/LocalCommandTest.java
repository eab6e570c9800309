package io.onelog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalCommandTest {
  @ParameterizedTest
  @ValueSource(strings = {"/data/plain", "/data/with space", "/data/it's", "/data/$HOME\"\\"})
  void shouldExportPathsUnchanged(String directory) throws Exception {
    LocalSecurity security = LocalSecurity.describeFiles(Path.of(directory));
    String script =
        LocalCommand.formatExportCommand("127.0.0.1:8080", security)
            + "; printenv ONELOG_CLI_CA_FILE ONELOG_CLI_PASSWORD_FILE";

    Process shell = new ProcessBuilder("sh", "-c", script).redirectErrorStream(true).start();

    assertThat(new String(shell.getInputStream().readAllBytes(), UTF_8).lines())
        .containsExactly(security.caFile(), security.adminPasswordFile());
    assertThat(shell.waitFor()).isZero();
  }
}
