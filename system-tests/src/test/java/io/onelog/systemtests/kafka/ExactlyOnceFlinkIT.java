package io.onelog.systemtests.kafka;

import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Flink's exactly-once sink, whose recovery commits the transactions of its last checkpoint. */
class ExactlyOnceFlinkIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(1);

  private static final Path SOURCE_DIRECTORY =
      Path.of(System.getProperty("basedir"), "src/test/clients/flink");

  private static String classPath;

  @BeforeAll
  static void resolveClassPath(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("class-path");
    Program.run(
        "mvn --batch-mode --quiet --file %s dependency:build-classpath -Dmdep.outputFile=%s"
            .formatted(SOURCE_DIRECTORY.resolve("pom.xml"), file));
    Path classDirectory = Files.createDirectories(CLUSTER.getDirectory().resolve("classes"));
    classPath = classDirectory + File.pathSeparator + Files.readString(file);
    Program.run(
        "%s/bin/javac -proc:none -d %s -cp %s %s"
            .formatted(
                System.getProperty("java.home"),
                classDirectory,
                classPath,
                SOURCE_DIRECTORY.resolve("FlinkBilling.java")));
  }

  /** POOLING finds the transactions to abort with ListTransactions, and INCREMENTING by fencing. */
  @ParameterizedTest
  @CsvSource({"INCREMENTING, true", "POOLING, false"})
  void shouldGiveExactTotalsThroughFailuresOfNodesAndJobs(
      String namingStrategy, boolean failsNodes, @TempDir Path directory) throws Exception {
    String topic = "bills-" + namingStrategy;
    String command =
        Programs.formatJava(
            classPath,
            "FlinkBilling %s %s %s %s"
                .formatted(CLUSTER.getBootstrapServers(), directory, topic, namingStrategy));
    try (BillingRun run = new BillingRun(CLUSTER, topic, BillingRun.RUNNING_TOTAL)) {
      try (Program job = new Program(command)) {
        run.awaitProgress(job);
        if (failsNodes) {
          run.failCoordinators(job);
        }
        job.sendSignal("STOP");
        Thread.sleep(Duration.ofSeconds(1));
        job.sendSignal("CONT");
        run.awaitProgress(job);
      }
      try (Program job = new Program(command)) {
        run.awaitProgress(job);
        run.finish(job);
      }
    }
  }
}
