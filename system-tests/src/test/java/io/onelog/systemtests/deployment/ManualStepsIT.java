package io.onelog.systemtests.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.systemtests.deployment.Installation.Job;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Runs {@code sh} blocks of the release archive's manual against one secured cluster in three
 * sites, in the order of an operator, so that a step which disturbs a later one fails.
 */
class ManualStepsIT {
  private static final int NODE_COUNT = 3;
  private static final String INSTALLATION_PAGE = "operations/installation.md";
  private static final String TRANSACTIONS_PAGE = "concepts/transactions.md";
  private static final Pattern SHELL_BLOCK = Pattern.compile("(?s)```sh\n(.*?)```");
  private static final String DEVICE_OPTIONS =
      " -h broker-0 -p 8883 --cafile tls/ca.pem -i d42 -u d42 -P \"$(cat device.password)\" -c -q 2";

  /**
   * A node lists rules only once its metadata is current. A script outruns a new rule otherwise.
   */
  private static final String AWAIT_RULES =
      "for host in broker-0 broker-1 broker-2; do until curl -fs -o /dev/null --cacert tls/ca.pem"
          + " --user \"admin:$(cat admin.password)\" https://$host:8080/v1/rules; do sleep 1; done; done";

  private Installation shell;

  @BeforeEach
  void installArchive() throws Exception {
    shell =
        new Installation(Path.of(System.getProperty("onelog.clusters.directory"), "ManualStepsIT"));
  }

  @AfterEach
  void stopProcesses() throws IOException {
    shell.close();
  }

  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void shouldBillAndDispatchAndChangeAuthorityAsDocumented() throws Exception {
    startCluster();
    shell.runCommand(
        readBlock(INSTALLATION_PAGE, "device import")
            + "echo \"$device_password\" >device.password");

    verifyBilling();
    verifyDispatcher();
    verifyChangeOfAuthority();
  }

  private void startCluster() throws Exception {
    shell.runCommand(readBlock(INSTALLATION_PAGE, "--host broker-$id;"));
    for (int id = 0; id < NODE_COUNT; id++) {
      shell.runCommand(
          "mkdir -p etc-%d/tls; cp admin.password etc-%1$d; cp tls/{ca.pem,ticket.secret,node-%1$d.*} etc-%1$d/tls"
              .formatted(id));
      shell.writeFile(
          "etc-%d/onelog.toml".formatted(id),
          shell
              .readFile("onelog/deploy/onelog.toml")
              .replace("node_id = 0", "node_id = " + id)
              .replace("\"broker-0:", "\"broker-%d:".formatted(id))
              .replace("node-0.", "node-%d.".formatted(id))
              .replace("/var/lib/onelog", "../data/" + id)
              .replace("[cluster]", "[cluster]\nshards = 3\nsession_shards = 3"));
      shell.runCommand(
          readBlock(INSTALLATION_PAGE, "site_ports")
              .replace("SITE=a", "SITE=" + "abc".charAt(id))
              .replace("sudo ", "")
              .replace("/etc/onelog", "etc-" + id));
      shell.startCommand("exec onelog server --config etc-%d/onelog.toml".formatted(id));
    }
    shell.runCommand("onelog cluster init --config etc-0/onelog.toml; onelog node wait 0 1 2");
  }

  /** The job must bill the installation's reading, and outlast invalid ones. */
  private void verifyBilling() throws Exception {
    shell.runCommand(readBlock(TRANSACTIONS_PAGE, "stream create bills"));
    String javaCommand =
        "exec '%s/bin/java' -Xmx384m -XX:TieredStopAtLevel=1 -cp '%s'"
            .formatted(System.getProperty("java.home"), System.getProperty("java.class.path"));
    Job billing =
        shell.startCommand(
            readBlock(TRANSACTIONS_PAGE, "Billing.java").replace("java -cp 'libs/*'", javaCommand));
    awaitTotal(billing, 0);

    for (String payload : List.of("-m '{\"kwh\": 7.4}'", "-n", "-m " + Long.MAX_VALUE, "-m 150")) {
      shell.runCommand("mosquitto_pub" + DEVICE_OPTIONS + " -t devices/d42/readings " + payload);
    }

    awaitTotal(billing, 150);
    assertThat(billing.readOutput()).contains("skipped a reading");
  }

  private void awaitTotal(Job billing, int expectedTotal) {
    await()
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(shell.runCommand("onelog tail bills --from-start --exit-at-end"))
                    .as("the bills; output of the job:%n%s", billing.readOutput())
                    .endsWith("/d42  " + expectedTotal + "\n"));
  }

  private void verifyDispatcher() throws Exception {
    String subscriber = "mosquitto_sub" + DEVICE_OPTIONS + " -t devices/d42/commands";
    shell.runCommand(subscriber + " -E");
    shell.startCommand("exec " + subscriber);

    String output =
        shell.runCommand(
            readBlock("concepts/events.md", "user create dispatch")
                .replace(
                    "\nonelog/examples",
                    "\n" + System.getProperty("python", "/usr/bin/python3") + " onelog/examples"));

    assertThat(output).contains("delivered").doesNotContain("AUTHORIZATION_FAILED");
  }

  private void verifyChangeOfAuthority() throws Exception {
    shell.runCommand(readBlock("operations/tls.md", "create-ca --dir"));
    shell.runCommand(
        """
        replace_file() { cp "$1" "$2.new"; mv "$2.new" "$2"; }
        for id in 0 1 2; do replace_file both-cas.pem etc-$id/tls/ca.pem; done
        for id in 0 1 2; do
          for suffix in pem key; do replace_file tls2/node-$id.$suffix etc-$id/tls/node-$id.$suffix; done
        done
        for host in broker-0 broker-1 broker-2; do
          until curl -fs --cacert tls2/ca.pem https://$host:8080/health/live; do sleep 1; done
        done
        for id in 0 1 2; do replace_file tls2/ca.pem etc-$id/tls/ca.pem; done
        mv tls tls-old && mv tls2 tls
        onelog tls issue user billing
        onelog health --wait 2m
        """);
  }

  /** Returns the only block of {@code page} that contains {@code text}. */
  private String readBlock(String page, String text) throws IOException {
    List<String> blocks =
        SHELL_BLOCK
            .matcher(shell.readFile("onelog/docs/" + page))
            .results()
            .map(match -> match.group(1))
            .filter(block -> block.contains(text))
            .toList();
    assertThat(blocks).as("blocks of %s with `%s`", page, text).hasSize(1);
    return blocks
        .getFirst()
        .replaceAll("(?m)^onelog rule add .*", "$0\n" + Matcher.quoteReplacement(AWAIT_RULES))
        .replace("/opt/onelog", "onelog")
        .replace("broker-$id", "$(cut -d, -f$((id + 1)) <<<broker-0,broker-1,broker-2)");
  }
}
