package io.onelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ComposeSecretsTest {
  private static final Path DIRECTORY = Path.of("../deploy/docker").toAbsolutePath();
  private static final Pattern NODE_MOUNT = Pattern.compile("\"([a-z0-9-]+):/etc/onelog:ro\"");

  /** Creates the files of {@code onelog tls}. */
  private static final String MOCK_COMMAND =
      """
      onelog() {
        mkdir -p tls
        case $2 in
          create-ca) touch tls/{ca.pem,ca.key,ticket.secret} ;;
          issue) touch tls/node-$4.{pem,key} ;;
        esac
      }
      source "$0"
      """;

  @Test
  void shouldMountSeparateSecretsInEachNode() throws IOException {
    String compose = Files.readString(DIRECTORY.resolve("compose.yaml"));

    assertThat(NODE_MOUNT.matcher(compose).results().map(match -> match.group(1)))
        .containsExactly("secrets-0", "secrets-1", "secrets-2");
    assertThat(compose).containsOnlyOnce("\"secrets:");
  }

  @Test
  void shouldGiveNodeOnlyItsOwnKeyAlsoInExistingInstallation(@TempDir Path root) throws Exception {
    runSetup(root, "first-0", "first-1");
    String password = Files.readString(root.resolve("admin.password"));
    runSetup(root, "second-0", "second-1");

    for (String name : List.of("first-1", "second-1")) {
      assertThat(root.resolve(name + "/tls").toFile().list())
          .containsExactlyInAnyOrder("ca.pem", "ticket.secret", "node-1.pem", "node-1.key");
      assertThat(Files.readString(root.resolve(name + "/admin.password"))).isEqualTo(password);
    }
  }

  private static void runSetup(Path root, String firstName, String secondName) throws Exception {
    String script = DIRECTORY.resolve("setup.sh").toString();
    Process process =
        new ProcessBuilder("bash", "-c", MOCK_COMMAND, script, "data", firstName, secondName)
            .directory(root.toFile())
            .start();
    assertThat(process.waitFor()).isZero();
  }
}
