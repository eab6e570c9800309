package io.onelog.metadata.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@link FullDiskScenario} on a tmpfs in a mount namespace of its own. */
@Tag("slow")
class VoterFullDiskTest {
  @Test
  void shouldElectCommitCatchUpAndRestartWithoutFreeSpace(@TempDir Path directory)
      throws IOException, InterruptedException {
    Path mountPoint = Files.createDirectory(directory.resolve("disk"));
    Path output = directory.resolve("output");
    ProcessBuilder builder =
        new ProcessBuilder(
            "unshare",
            "--map-root-user",
            "--mount",
            "sh",
            "-c",
            "mount -t tmpfs -o size=4m tmpfs \"$2\" && exec \"$0\" \"$1\" \"$2\"",
            ProcessHandle.current().info().command().orElseThrow(),
            FullDiskScenario.class.getName(),
            mountPoint.toString());
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Process process = builder.redirectErrorStream(true).redirectOutput(output.toFile()).start();
    try {
      boolean hasSucceeded = process.waitFor(Duration.ofMinutes(5)) && process.exitValue() == 0;

      assertThat(hasSucceeded).as(Files.readString(output)).isTrue();
    } finally {
      process.destroyForcibly();
    }
  }
}
