package io.onelog.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.transport.tls.JdkTls;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where the API is and how to authenticate to it. */
final class ConnectionOptions {
  @Option(
      names = {"-s", "--server"},
      paramLabel = "URL",
      defaultValue = "${env:ONELOG_CLI_SERVER:-127.0.0.1:8080}",
      description =
          "Any node's HTTP address, or several separated by commas. Default: $ONELOG_CLI_SERVER, or"
              + " 127.0.0.1:8080.")
  private String servers = "";

  @Option(
      names = {"-u", "--user"},
      paramLabel = "NAME",
      defaultValue = "${env:ONELOG_CLI_USER}",
      description = "The user to log in as. Default: $ONELOG_CLI_USER.")
  private @Nullable String userName;

  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      defaultValue = "${env:ONELOG_CLI_PASSWORD_FILE}",
      description =
          "A file with that user's password. Default: $ONELOG_CLI_PASSWORD_FILE, $ONELOG_CLI_PASSWORD, or"
              + " a prompt.")
  private @Nullable Path passwordFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      defaultValue = "${env:ONELOG_CLI_CA_FILE}",
      description =
          "The PEM certificates to trust; makes https the default scheme. Default: $ONELOG_CLI_CA_FILE.")
  private @Nullable Path caFile;

  @Option(
      names = "--cert-file",
      paramLabel = "FILE",
      defaultValue = "${env:ONELOG_CLI_CERT_FILE}",
      description =
          "A user's PEM certificate, instead of a password. Default: $ONELOG_CLI_CERT_FILE.")
  private @Nullable Path certificateFile;

  @Option(
      names = "--key-file",
      paramLabel = "FILE",
      defaultValue = "${env:ONELOG_CLI_KEY_FILE}",
      description = "Its key, unless that is in the same file. Default: $ONELOG_CLI_KEY_FILE.")
  private @Nullable Path keyFile;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "The time to wait for each response. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 40;

  ApiClient createClient() throws IOException {
    if (timeoutSeconds < 1 || timeoutSeconds > Duration.ofDays(1).toSeconds()) {
      throw new CommandException(
          ExitCodes.USAGE, "--timeout must be from 1 to 86400, got " + timeoutSeconds);
    }
    List<URI> serverUris = new ArrayList<>();
    for (String server : servers.split(",", -1)) {
      serverUris.add(parseServer(server.strip()));
    }
    return new ApiClient(
        serverUris,
        userName == null ? null : createAuthorization(serverUris),
        usesTls() ? createSocketFactory() : null,
        Duration.ofSeconds(timeoutSeconds));
  }

  private boolean usesTls() {
    return caFile != null || certificateFile != null;
  }

  private SSLSocketFactory createSocketFactory() {
    try {
      return JdkTls.createClientContext(caFile, certificateFile, keyFile).getSocketFactory();
    } catch (IOException e) {
      throw new CommandException(ExitCodes.USAGE, String.valueOf(e.getMessage()));
    }
  }

  private URI parseServer(String server) {
    String defaultScheme = usesTls() ? "https://" : "http://";
    URI uri;
    try {
      uri = new URI(server.contains("://") ? server : defaultScheme + server);
    } catch (URISyntaxException _) {
      uri = null;
    }
    // The value is not quoted, because a URL with user information contains a password.
    if (uri == null
        || uri.getHost() == null
        || uri.getUserInfo() != null
        || uri.getPort() > Character.MAX_VALUE
        || !List.of("http", "https").contains(uri.getScheme())) {
      throw new CommandException(
          ExitCodes.USAGE, "--server must be host:port, http://host:port or https://host:port");
    }
    return uri;
  }

  private String createAuthorization(List<URI> serverUris) throws IOException {
    ApiClient.checkPasswordTransport(serverUris);
    String password = System.getenv("ONELOG_CLI_PASSWORD");
    if (passwordFile != null || password == null) {
      password =
          Secrets.readSecret(
              passwordFile, "Password for " + userName, "--password-file or ONELOG_CLI_PASSWORD");
    }
    return "Basic "
        + Base64.getEncoder().encodeToString((userName + ":" + password).getBytes(UTF_8));
  }
}
