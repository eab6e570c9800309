package io.onelog.systemtests.stored;

import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.util.List;

/** Runs command-line clients against the first node of a cluster. */
record ClientPrograms(LocalCluster cluster) {
  List<String> runOnelog(String arguments, String... inputLines) throws Exception {
    return Program.run(
        "%s %s --server %s"
            .formatted(
                System.getProperty("onelog.launcher"),
                arguments,
                cluster.getNode(0).getHttpAddress()),
        inputLines);
  }

  /** {@code program} is "pub" or "sub". */
  List<String> runMosquitto(String program, String options) throws Exception {
    try (Program client = startMosquitto(program, options)) {
      return client.awaitOutput();
    }
  }

  Program startMosquitto(String program, String options) throws IOException {
    return new Program(
        "mosquitto_%s -p %d %s"
            .formatted(program, cluster.getNode(0).getMqttAddress().port(), options));
  }
}
