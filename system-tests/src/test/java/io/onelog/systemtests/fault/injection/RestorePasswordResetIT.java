package io.onelog.systemtests.fault.injection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.AccessClient;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Restores a rolling backup of a secured cluster whose administrator password is lost. */
class RestorePasswordResetIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0).enableSecurity();

  private static final String RESET_PASSWORD = AccessClient.getPassword("reset");
  private static final String RESET_LOGIN = "admin:" + RESET_PASSWORD;

  private final ClusterNode newest = CLUSTER.getNode(2);
  private final Path passwordFile = CLUSTER.getDirectory().resolve("admin.password");
  private final AccessClient access;

  RestorePasswordResetIT() throws IOException {
    access = new AccessClient(CLUSTER, CLUSTER.getCredentials().createClientContext());
  }

  @Test
  void shouldAcceptLossWithPasswordOfPendingReset() throws Exception {
    restoreRollingBackupWithReset();
    awaitAcceptLossHint(access.getAdminLogin());

    assertThat(fetchResponse(RESET_LOGIN, "/v1/health").statusCode()).isEqualTo(200);
    assertThat(fetchResponse(RESET_LOGIN, "/v1/users").statusCode()).isEqualTo(503);
    for (String login : List.of(RESET_LOGIN + "x", "admin:", "other:" + RESET_PASSWORD)) {
      assertThat(fetchResponse(login, "/v1/health").statusCode()).isIn(401, 503);
    }

    runCommand("node accept-loss 0 1 --yes");
    runCommand("node wait");
    await()
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> fetchResponse(RESET_LOGIN, "/v1/users").statusCode() == 200);

    Map<String, String> change = Map.of("password", CLUSTER.getCredentials().adminPassword());
    access.sendRequest(newest, RESET_LOGIN, "PUT", "/v1/users/admin", change);
    await()
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> fetchResponse(RESET_LOGIN, "/v1/health").statusCode() == 401);
  }

  private void restoreRollingBackupWithReset() throws Exception {
    runCommand("node wait");
    List<Path> copies = new ArrayList<>();
    for (ClusterNode node : CLUSTER.getNodes()) {
      runCommand("node can-stop " + node.getId() + " --wait");
      node.terminate();
      copies.add(DataFiles.copyDirectory(node));
      node.restart();
      CLUSTER.awaitRecovery();
    }
    CLUSTER.getNodes().forEach(ClusterNode::kill);
    Files.writeString(passwordFile, RESET_PASSWORD);
    newest.setCommandPrefix(List.of("env", "ONELOG_SECURITY_RESET_ADMIN_PASSWORD=true"));
    for (ClusterNode node : CLUSTER.getNodes()) {
      DataFiles.restoreDirectory(node, copies.get(node.getId()));
      node.restart();
    }
  }

  private void awaitAcceptLossHint(String login) {
    await()
        .atMost(LocalCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(() -> fetchResponse(login, "/v1/health").body().contains("accept-loss 0 1"));
  }

  private HttpResponse<String> fetchResponse(String login, String path)
      throws IOException, InterruptedException {
    return access.sendRequest(newest, login, "GET", path, null);
  }

  private void runCommand(String arguments) throws IOException, InterruptedException {
    Program.run(
        "%s %s --server %s --ca-file %s --user admin --password-file %s"
            .formatted(
                System.getProperty("onelog.launcher"),
                arguments,
                newest.getHttpAddress(),
                CLUSTER.getCredentials().caFile(),
                passwordFile));
  }
}
