package io.onelog.cli;

import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class HelmSecretsTest {
  @Test
  void shouldNotMountSecretWithAllNodeKeys() throws IOException {
    String podTemplate = Files.readString(Path.of("../deploy/helm/onelog/templates/_helpers.tpl"));
    assertThat(podTemplate).contains("/secrets/node-$(ONELOG_NODE_ID).key");

    expectFailure(
        "helm-pods-share-node-keys",
        () -> assertThat(podTemplate).doesNotContain("{name: secrets, mountPath: /secrets}"));
  }
}
