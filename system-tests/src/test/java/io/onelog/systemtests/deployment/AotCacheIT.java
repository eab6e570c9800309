package io.onelog.systemtests.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Checks which ahead-of-time cache the launcher gives to the JVM. */
class AotCacheIT {
  private static final String PRINT_VERSION = "onelog server --version";
  private static final String PRINT_OPTIONS =
      "JAVA_OPTS=-XX:+PrintCommandLineFlags " + PRINT_VERSION;
  private static final String WRITE_DAMAGED_CACHE =
      """
      source onelog/bin/find-java.sh
      source onelog/bin/aot-cache.sh
      seq 100000 >"$(get_aot_cache_file onelog/lib "$(expand_class_path 'onelog/lib/*')")"
      """;

  @Test
  void shouldIgnoreDamagedCacheSilentlyAndOmitCacheOfOtherJars() throws Exception {
    try (Installation shell =
        new Installation(Path.of(System.getProperty("onelog.clusters.directory"), "AotCacheIT"))) {
      String expectedOutput = shell.runCommand(PRINT_VERSION);

      shell.runCommand(WRITE_DAMAGED_CACHE);
      assertThat(shell.runCommand(PRINT_OPTIONS)).contains("-XX:AOTCache=");
      assertThat(shell.runCommand(PRINT_VERSION)).isEqualTo(expectedOutput);

      String printGatewayOptions = "ONELOG_ROLES=gateway " + PRINT_OPTIONS;
      assertThat(shell.runCommand(printGatewayOptions)).doesNotContain("-XX:AOTCache=");
      shell.runCommand(
          WRITE_DAMAGED_CACHE.replace("'onelog/lib/*')\"", "'onelog/lib/*')\" gateway"));
      assertThat(shell.runCommand(printGatewayOptions)).contains("/onelog-gateway-");

      shell.runCommand("echo >>onelog/lib/onelog-cli.jar");
      assertThat(shell.runCommand(PRINT_OPTIONS)).doesNotContain("-XX:AOTCache=");
    }
  }
}
