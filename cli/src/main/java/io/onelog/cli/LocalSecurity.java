package io.onelog.cli;

import io.onelog.bench.workload.Credentials;
import io.onelog.cli.tls.CertificateDirectory;
import io.onelog.core.net.PeerIdentity;
import io.onelog.metadata.NodeRole;
import io.onelog.transport.tls.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The generated credentials of {@code onelog local --secure}, as listed in cluster.json. */
record LocalSecurity(
    String caFile,
    String caKeyFile,
    String adminUser,
    String adminPasswordFile,
    String jwtKeysFile) {
  private static final String ADMIN_USER = "admin";
  private static final String TLS_DIRECTORY = "tls";
  private static final String PASSWORD_FILE = "admin.password";
  private static final String JWT_KEYS_FILE = "jwt-keys.json";
  private static final Duration CA_LIFETIME = Duration.ofDays(3650);
  private static final Duration CERTIFICATE_LIFETIME = Duration.ofDays(365);
  private static final List<String> HOSTS = List.of("127.0.0.1", "localhost");

  static LocalSecurity describeFiles(Path clusterDirectory) {
    CertificateDirectory files = getCertificateDirectory(clusterDirectory);
    return new LocalSecurity(
        files.getCaFile().toString(),
        files.getCaKeyFile().toString(),
        ADMIN_USER,
        clusterDirectory.resolve(PASSWORD_FILE).toString(),
        clusterDirectory.resolve(JWT_KEYS_FILE).toString());
  }

  /** Keeps the existing CA and secrets, and renews the certificates of the nodes. */
  static void createFiles(Path clusterDirectory, List<LocalLayout.Node> nodes) throws IOException {
    CertificateDirectory files = getCertificateDirectory(clusterDirectory);
    if (!Files.exists(files.getCaFile())) {
      files.createAuthority("Onelog local CA", CA_LIFETIME);
    }
    if (!Files.exists(clusterDirectory.resolve(PASSWORD_FILE))) {
      CertificateDirectory.writeSecret(
          clusterDirectory.resolve(PASSWORD_FILE), CertificateDirectory.generateSecret());
    }
    if (!Files.exists(clusterDirectory.resolve(JWT_KEYS_FILE))) {
      // Hexadecimal digits are valid Base64url too.
      CertificateDirectory.writeSecret(
          clusterDirectory.resolve(JWT_KEYS_FILE),
          "{\"keys\": [{\"kty\": \"oct\", \"alg\": \"HS256\", \"k\": \"%s\"}]}"
              .formatted(CertificateDirectory.generateSecret()));
    }
    CertificateAuthority authority = files.readAuthority();
    for (LocalLayout.Node node : nodes) {
      files.issueCertificate(
          authority, selectKind(node), Integer.toString(node.id()), HOSTS, CERTIFICATE_LIFETIME);
    }
  }

  /** Returns the node's TOML tables, whose paths are relative to the cluster's directory. */
  static String formatConfig(LocalLayout.Node node) {
    CertificateDirectory files = new CertificateDirectory(Path.of(TLS_DIRECTORY));
    return """

        [security]
        enabled = true
        admin_password_file = "%s"

        [tls]
        certificate = "%s"
        key = "%s"
        ca = "%s"
        ticket_secret = "%s"

        [tls.http]
        client_certificates = "optional"

        [mqtt.jwt]
        keys = "%s"
        issuer = "%s"
        audience = "%s"
        """
        .formatted(
            PASSWORD_FILE,
            files.getCertificateFile(selectKind(node), Integer.toString(node.id())),
            files.getKeyFile(selectKind(node), Integer.toString(node.id())),
            files.getCaFile(),
            files.getTicketSecretFile(),
            JWT_KEYS_FILE,
            Credentials.JWT_PARTY,
            Credentials.JWT_PARTY);
  }

  private static PeerIdentity.Kind selectKind(LocalLayout.Node node) {
    return node.roles().equals(List.of(NodeRole.GATEWAY))
        ? PeerIdentity.Kind.GATEWAY
        : PeerIdentity.Kind.NODE;
  }

  private static CertificateDirectory getCertificateDirectory(Path clusterDirectory) {
    return new CertificateDirectory(clusterDirectory.resolve(TLS_DIRECTORY));
  }
}
