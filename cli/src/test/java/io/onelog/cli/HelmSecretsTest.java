package io.onelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HelmSecretsTest {
  private static final Path CHART = Path.of("../deploy/helm/onelog");

  @Test
  void shouldNotMountSecretWithAllNodeKeys() throws IOException {
    String podTemplate = Files.readString(CHART.resolve("templates/_helpers.tpl"));
    String nodeContainer =
        podTemplate.substring(
            podTemplate.indexOf("\n    containers:"), podTemplate.indexOf("\n    volumes:"));

    assertThat(podTemplate.lines().filter(line -> line.contains("secret: {")))
        .singleElement()
        .asString()
        .contains("name: all-secrets");
    assertThat(nodeContainer).contains("name: node-secrets").doesNotContain("all-secrets");
  }

  @ParameterizedTest
  @ValueSource(strings = {"node", "gateway"})
  void shouldCopyOnlyOwnKeyAndFollowChanges(String kind, @TempDir Path source, @TempDir Path target)
      throws Exception {
    for (String name :
        List.of("ca.pem", "admin.password", kind + "-1.pem", kind + "-1.key", kind + "-10.key")) {
      Files.writeString(source.resolve(name), name);
    }

    copySecrets(source, target);
    assertThat(target.toFile().list())
        .containsExactlyInAnyOrder("ca.pem", "admin.password", "node.pem", "node.key");
    assertThat(target.resolve("node.key")).hasContent(kind + "-1.key");

    Files.writeString(source.resolve(kind + "-1.key"), "renewed");
    Files.delete(source.resolve("admin.password"));
    copySecrets(source, target);
    assertThat(target.resolve("node.key")).hasContent("renewed");
    assertThat(target.resolve("admin.password")).doesNotExist();
  }

  private static void copySecrets(Path source, Path target) throws Exception {
    String script = CHART.resolve("files/copy-node-secrets.sh").toString();
    Process process =
        new ProcessBuilder("bash", script, source.toString(), target.toString(), "1").start();
    assertThat(process.waitFor()).isZero();
  }
}
