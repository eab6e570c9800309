package io.onelog.cli.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.core.net.PeerIdentity;
import io.onelog.transport.tls.CertificateAuthority;
import io.onelog.transport.tls.CertificateAuthority.Validity;
import io.onelog.transport.tls.CertifiedKey;
import io.onelog.transport.tls.Pem;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;

/** The files of a certificate authority and of what it has issued. Only the owner reads secrets. */
public record CertificateDirectory(Path directory) {
  private static final int SECRET_BYTES = 32;
  private static final String SECRET_PERMISSIONS = "rw-------";
  private static final String PUBLIC_PERMISSIONS = "rw-r--r--";

  public Path getCaFile() {
    return directory.resolve("ca.pem");
  }

  public Path getCaKeyFile() {
    return directory.resolve("ca.key");
  }

  public Path getTicketSecretFile() {
    return directory.resolve("ticket.secret");
  }

  public Path getCertificateFile(PeerIdentity.Kind kind, String name) {
    return directory.resolve(getBaseName(kind, name) + ".pem");
  }

  public Path getKeyFile(PeerIdentity.Kind kind, String name) {
    return directory.resolve(getBaseName(kind, name) + ".key");
  }

  private static String getBaseName(PeerIdentity.Kind kind, String name) {
    return kind.name().toLowerCase(Locale.ROOT) + "-" + URLEncoder.encode(name, UTF_8);
  }

  /** Writes a new authority and a secret for session tickets. */
  public void createAuthority(String name, Duration lifetime) throws IOException {
    Files.createDirectories(directory);
    try {
      CertifiedKey signer = CertificateAuthority.create(name, Validity.startNow(lifetime)).signer();
      writeSecret(getTicketSecretFile(), generateSecret());
      writeFile(getCaKeyFile(), Pem.formatPrivateKey(signer.key()), SECRET_PERMISSIONS);
      writeFile(getCaFile(), Pem.formatCertificates(signer.chain()), PUBLIC_PERMISSIONS);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot create a CA: " + e.getMessage(), e);
    }
  }

  public CertificateAuthority readAuthority() throws IOException {
    return new CertificateAuthority(CertifiedKey.read(getCaFile(), getCaKeyFile()));
  }

  /** The key file holds the certificate too, because Kafka's Java client needs both in one file. */
  public void issueCertificate(
      CertificateAuthority authority,
      PeerIdentity.Kind kind,
      String name,
      List<String> hosts,
      Duration lifetime)
      throws IOException {
    try {
      CertifiedKey issued =
          authority.issueCertificate(kind, name, hosts, Validity.startNow(lifetime));
      String chain = Pem.formatCertificates(issued.chain());
      writeFile(
          getKeyFile(kind, name), Pem.formatPrivateKey(issued.key()) + chain, SECRET_PERMISSIONS);
      writeFile(getCertificateFile(kind, name), chain, PUBLIC_PERMISSIONS);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot issue a certificate: " + e.getMessage(), e);
    }
  }

  /** Returns 256 random bits in hexadecimal. */
  public static String generateSecret() {
    byte[] secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    return HexFormat.of().formatHex(secret);
  }

  public static void writeSecret(Path file, String line) throws IOException {
    writeFile(file, line + "\n", SECRET_PERMISSIONS);
  }

  /** A temporary file starts readable by its owner only, and a node never sees it half written. */
  private static void writeFile(Path file, String text, String permissions) throws IOException {
    Path temporaryFile = Files.createTempFile(file.resolveSibling("."), null, null);
    Files.writeString(temporaryFile, text, StandardOpenOption.SYNC);
    Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString(permissions));
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel directory = FileChannel.open(file.resolveSibling("."))) {
      directory.force(true);
    }
  }
}
