package io.onelog.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class ClusterCommandTest {
  @ParameterizedTest
  @CsvSource({
    "0, controller, The cluster forms",
    "5, gateway, run this command for one of nodes [0]",
    "5, storage, run this command for one of nodes [0]"
  })
  void shouldDeclareNewClusterOnlyOnVoter(
      int nodeId, String role, String expectedOutput, @TempDir Path directory) throws IOException {
    Path configFile =
        Files.writeString(
            directory.resolve("onelog.toml"),
            """
            node_id = %d
            roles = ["%s"]
            data_dir = "data"
            cluster.controllers = ["0@127.0.0.1:7070"]
            """
                .formatted(nodeId, role));
    StringWriter output = new StringWriter();

    new CommandLine(new ClusterCommand.Init())
        .setOut(new PrintWriter(output))
        .setExecutionExceptionHandler(
            (failure, _, _) -> {
              output.write("failure: " + failure.getMessage());
              return 1;
            })
        .execute("--config", configFile.toString());

    assertThat(output.toString()).contains(expectedOutput);
    assertThat(Files.exists(directory.resolve("data"))).isEqualTo(nodeId == 0);
  }
}
