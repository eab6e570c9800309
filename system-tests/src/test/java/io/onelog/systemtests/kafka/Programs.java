package io.onelog.systemtests.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.cluster.LocalCluster;
import java.io.File;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Collectors;

/** Builds the command lines of client programs. */
final class Programs {
  private static final Path MODULE_DIRECTORY = Path.of(System.getProperty("basedir"));

  private Programs() {}

  /** Runs {@code mainAndArguments} with the class path of the tests. */
  static String formatJava(String mainAndArguments) {
    return formatJava(System.getProperty("java.class.path"), mainAndArguments);
  }

  /** Runs {@code mainAndArguments} with the test classes and kafka-clients 3. */
  static String formatJavaWithKafka3(String mainAndArguments) {
    return formatJava(
        MODULE_DIRECTORY.resolve("target/test-classes")
            + File.pathSeparator
            + MODULE_DIRECTORY.resolve("target/kafka-3")
            + "/*",
        mainAndArguments);
  }

  /**
   * Runs a distributed worker with Connect's own Kafka jars, and the other libraries of the tests.
   */
  static String formatConnectWorker(Path settings) {
    return formatConnectProgram("org.apache.kafka.connect.cli.ConnectDistributed " + settings);
  }

  static String formatMirrorMaker(Path settings) {
    return formatConnectProgram("org.apache.kafka.connect.mirror.MirrorMaker " + settings);
  }

  private static String formatConnectProgram(String mainAndArguments) {
    String classPath =
        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .filter(jar -> !jar.contains("/org/apache/kafka/"))
            .collect(Collectors.joining(File.pathSeparator));
    return formatJava(
        MODULE_DIRECTORY.resolve("target/kafka-connect") + "/*" + File.pathSeparator + classPath,
        mainAndArguments);
  }

  /** Debian's packages are installed for its own interpreter, which is the default here. */
  static String formatPython(String script) {
    return System.getProperty("python", "/usr/bin/python3") + " " + getScript(script);
  }

  static Path getScript(String name) {
    return MODULE_DIRECTORY.resolve("src/test/clients/kafka").resolve(name);
  }

  /** Waits until the Connect worker at {@code port} has accepted the JSON {@code settings}. */
  static void createConnector(int port, String name, String settings) {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + port + "/connectors/" + name + "/config"))
            .header("Content-Type", "application/json")
            .PUT(HttpRequest.BodyPublishers.ofString(settings))
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      await()
          .atMost(LocalCluster.TIMEOUT)
          .ignoreException(ConnectException.class)
          .untilAsserted(
              () ->
                  assertThat(client.send(request, HttpResponse.BodyHandlers.ofString()).body())
                      .contains("\"tasks\""));
    }
  }

  static String formatJava(String classPath, String mainAndArguments) {
    return "%s/bin/java -Xmx384m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -cp %s %s"
        .formatted(System.getProperty("java.home"), classPath, mainAndArguments);
  }
}
