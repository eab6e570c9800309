package io.onelog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.onelog.cli.admin.LogCommand;
import io.onelog.core.ShardId;
import io.onelog.storage.LogStore;
import io.onelog.storage.StorageConfig;
import io.onelog.storage.log.SharedStore;
import io.onelog.storage.log.WalMark;
import io.onelog.testkit.SimulatedDisk;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Shards 5-1 and 5-2 were added after an accepted loss, and the lost log of 5-2 remains. */
class LogCommandTest {
  private Path directory = Path.of("");

  @BeforeEach
  void writeLogs(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory;
    Simulator simulator = new Simulator(1);
    SimulatedProcess process = simulator.getHost("node").startProcess();
    LogStore store =
        SharedStore.open(
                process.getEnvironment(),
                process.getFileSystem(),
                StorageConfig.SMALL,
                WalMark.NONE,
                List.of(process.getEnvironment()),
                _ -> 0)
            .getView(0);
    List.of(new ShardId(5, 1).toLogId(7), new ShardId(5, 2), new ShardId(5, 2).toLogId(7))
        .forEach(store::openLog);
    store.sync();
    simulator.runFor(Duration.ofSeconds(3));
    SimulatedDisk.Image image = process.getHost().getDisk().copyImage();
    for (String name : image.directories()) {
      Files.createDirectories(directory.resolve(name));
    }
    for (Map.Entry<String, byte[]> file : image.files().entrySet()) {
      Files.write(directory.resolve(file.getKey()), file.getValue());
    }
  }

  @Test
  void shouldNameLogByItsShardAndGeneration() throws IOException {
    assertThat(inspectLogs("")).contains("5-1@7", "5-2 ", "5-2@7");
    assertThat(inspectLogs("--shard 5-1")).contains("5-1@7").doesNotContain("5-2");
    assertThat(inspectLogs("--shard 5-2")).contains("select one of [5-2@0, 5-2@7]");
    assertThat(inspectLogs("--shard 5-2@0")).contains("5-2 ").doesNotContain("5-2@7");

    JsonNode log = new ObjectMapper().readTree(inspectLogs("--shard 5-1 --json")).at("/logs/0");
    assertThat(log.at("/shard_id/index").asInt()).isOne();
    assertThat(log.get("log_generation").asInt()).isEqualTo(7);
    assertThat(log.has("segments")).isTrue();
  }

  /** Returns the output, or the message of the failure. */
  private String inspectLogs(String options) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    PrintStream original = System.out;
    System.setOut(new PrintStream(output, true, UTF_8));
    try {
      new CommandLine(new LogCommand())
          .setExecutionExceptionHandler(
              (failure, _, _) -> {
                System.out.println("failure: " + failure);
                return 1;
              })
          .execute(("inspect " + directory + " " + options).split(" "));
    } finally {
      System.setOut(original);
    }
    return output.toString(UTF_8);
  }
}
