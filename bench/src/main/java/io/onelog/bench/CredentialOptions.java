package io.onelog.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.onelog.bench.cluster.ClusterFile;
import io.onelog.bench.security.DeviceTls;
import io.onelog.bench.workload.Credentials;
import io.onelog.bench.workload.Credentials.DeviceLogin;
import io.onelog.core.PasswordFiles;
import io.onelog.transport.tls.Pem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** TLS and authentication. Each option replaces its value in the {@code --cluster} file. */
final class CredentialOptions {
  @Option(names = "--ca-file", paramLabel = "FILE", description = "Use TLS, and trust this CA.")
  private @Nullable Path caFile;

  @Option(
      names = "--user",
      paramLabel = "NAME",
      description = "The user for Kafka (SCRAM-SHA-256) and for importing device passwords.")
  private @Nullable String userName;

  @Option(names = "--password-file", paramLabel = "FILE", description = "That user's password.")
  private @Nullable Path passwordFile;

  @Option(
      names = "--device-login",
      paramLabel = "KIND",
      description =
          "none, password (imported through --http), jwt, certificate, or user. Default: password"
              + " if there is a user.")
  private @Nullable DeviceLogin deviceLogin;

  @Option(
      names = "--http",
      paramLabel = "HOST:PORT",
      description = "An HTTP listener, for importing device passwords.")
  private @Nullable String httpAddress;

  @Option(
      names = "--jwt-keys-file",
      paramLabel = "FILE",
      description = "A key set whose first key signs HS256 tokens, from and for onelog-local.")
  private @Nullable Path jwtKeysFile;

  @Option(
      names = "--ca-key-file",
      paramLabel = "FILE",
      description = "The CA's key, for issuing device certificates.")
  private @Nullable Path caKeyFile;

  @Option(names = "--no-tls-resumption", description = "Make every handshake a full one.")
  private boolean disablesResumption;

  void setDeviceLogin(DeviceLogin deviceLogin) {
    this.deviceLogin = deviceLogin;
  }

  Credentials createCredentials(ClusterFile cluster) throws IOException {
    Path ca = choosePath(caFile, cluster, "ca_file");
    String name = userName != null ? userName : cluster.security().path("admin_user").textValue();
    Credentials.User user = null;
    if (name != null) {
      Path file = choosePath(passwordFile, cluster, "admin_password_file");
      String fileText = Files.readString(require(file, "--password-file"));
      user = new Credentials.User(name, PasswordFiles.parsePassword(fileText));
    }
    DeviceLogin defaultLogin = user == null ? DeviceLogin.NONE : DeviceLogin.PASSWORD;
    DeviceLogin login = deviceLogin == null ? defaultLogin : deviceLogin;
    if (login == DeviceLogin.PASSWORD || login == DeviceLogin.USER) {
      require(user, "--user");
    } else if (login == DeviceLogin.CERTIFICATE) {
      require(ca, "--ca-file");
    }
    Credentials credentials =
        new Credentials(
            ca == null ? null : Pem.read(ca).text(),
            user,
            login,
            readDeviceSecret(login, cluster),
            !disablesResumption);
    // An invalid file is reported here, and not by a worker.
    if (login == DeviceLogin.CERTIFICATE) {
      DeviceTls.readAuthority(credentials);
    } else if (ca != null) {
      DeviceTls.parseAuthorities(credentials);
    }
    return credentials;
  }

  String getHttpAddress(ClusterFile cluster) {
    return require(
        httpAddress != null
            ? httpAddress
            : cluster.collectField(ClusterFile.Node::http).stream().findFirst().orElse(null),
        "--http");
  }

  private String readDeviceSecret(DeviceLogin login, ClusterFile cluster) throws IOException {
    return switch (login) {
      case NONE, USER -> "";
      case PASSWORD -> UUID.randomUUID().toString();
      case CERTIFICATE ->
          Pem.read(require(choosePath(caKeyFile, cluster, "ca_key_file"), "--ca-key-file")).text();
      case JWT -> {
        Path file = require(choosePath(jwtKeysFile, cluster, "jwt_keys_file"), "--jwt-keys-file");
        JsonNode key = new ObjectMapper().readTree(file.toFile()).at("/keys/0/k");
        yield require(key.textValue(), "a symmetric first key in " + file);
      }
    };
  }

  private static @Nullable Path choosePath(
      @Nullable Path option, ClusterFile cluster, String field) {
    String listed = cluster.security().path(field).textValue();
    return option != null || listed == null ? option : Path.of(listed);
  }

  private static <T> T require(@Nullable T value, String description) {
    if (value == null) {
      throw new IllegalArgumentException("these credentials need " + description);
    }
    return value;
  }
}
