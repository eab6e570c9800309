package io.onelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerCommandTest {
  /** The HTTP listener starts last, so its empty class file fails while the loops run. */
  @Test
  void shouldExitAfterErrorDuringStart(@TempDir Path directory) throws Exception {
    Path configFile =
        Files.writeString(
            directory.resolve("node.toml"),
            """
        node_id = 1
        roles = ["gateway"]
        cluster.controllers = ["0@127.0.0.1:%d"]
        cluster.listen = "127.0.0.1:%d"
        mqtt.listen = "127.0.0.1:%d"
        http.listen = "127.0.0.1:%d"
        """
                .formatted(findFreePorts(4).toArray()));
    Files.createFile(
        Files.createDirectories(directory.resolve("io/onelog/server/http"))
            .resolve("HttpApi.class"));
    Path logFile = directory.resolve("node.log");
    List<String> command =
        List.of(
            System.getProperty("java.home") + "/bin/java",
            "@../bin/jvm.options",
            "-Xmx512m",
            "-Dslf4j.provider=ch.qos.logback.classic.spi.LogbackServiceProvider",
            OnelogCommand.class.getName(),
            "server",
            "--config=" + configFile);
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(logFile.toFile());
    builder
        .environment()
        .put("CLASSPATH", directory + File.pathSeparator + System.getProperty("java.class.path"));

    Process process = builder.start();
    try {
      assertThat(process.waitFor(1, TimeUnit.MINUTES)).as("the node has exited").isTrue();
      assertThat(logFile)
          .content()
          .contains("Stopping after a fatal error", "ClassFormatError", "startHttpApi");
      assertThat(process.exitValue()).isOne();
    } finally {
      process.destroyForcibly();
    }
  }

  private static List<Integer> findFreePorts(int count) throws IOException {
    List<Integer> ports = new ArrayList<>();
    while (ports.size() < count) {
      try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        if (!ports.contains(socket.getLocalPort())) {
          ports.add(socket.getLocalPort());
        }
      }
    }
    return ports;
  }
}
