package io.onelog.transport.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/**
 * The text of a PEM file (RFC 7468). Error messages name {@code file} and never quote {@code text}.
 */
public record Pem(Path file, String text) {
  private static final String CERTIFICATE = "CERTIFICATE";
  private static final String PRIVATE_KEY = "PRIVATE KEY";

  public static Pem read(Path file) throws IOException {
    try {
      return new Pem(file, Files.readString(file, ISO_8859_1));
    } catch (NoSuchFileException e) {
      throw new IOException(file + " does not exist", e);
    } catch (AccessDeniedException e) {
      throw new IOException(file + " is not readable by this user", e);
    }
  }

  /** Returns the certificates in the file's order. There is at least one. */
  public List<X509Certificate> parseCertificates() throws IOException {
    List<X509Certificate> certificates = new ArrayList<>();
    for (PemObject block : readBlocks()) {
      if (block.getType().equals(CERTIFICATE)) {
        try {
          certificates.add(decodeCertificate(block.getContent()));
        } catch (CertificateException e) {
          throw new IOException(file + " holds a malformed certificate: " + e.getMessage(), e);
        }
      }
    }
    if (certificates.isEmpty()) {
      throw new IOException(file + " holds no PEM certificate");
    }
    return List.copyOf(certificates);
  }

  /** Returns the certificates that parse, and passes the first error to {@code errors}. */
  List<X509Certificate> parseUsableCertificates(Consumer<String> errors) {
    try {
      return parseCertificates();
    } catch (IOException e) {
      errors.accept(String.valueOf(e.getMessage()));
    }
    List<X509Certificate> certificates = new ArrayList<>();
    for (String part : text.split("(?m)^(?=.*-----BEGIN )", -1)) {
      try {
        certificates.addAll(new Pem(file, part).parseCertificates());
      } catch (IOException _) {
        // The first error of the whole file has been reported.
      }
    }
    return List.copyOf(certificates);
  }

  /** Returns the file's PKCS #8, PKCS #1 or SEC 1 key, of the algorithm of {@code publicKey}. */
  PrivateKey parsePrivateKey(PublicKey publicKey) throws IOException {
    PemObject block =
        readBlocks().stream()
            .filter(candidate -> candidate.getType().endsWith(PRIVATE_KEY))
            .findFirst()
            .orElseThrow(() -> new IOException(file + " holds no PEM private key"));
    if (block.getType().startsWith("ENCRYPTED") || !block.getHeaders().isEmpty()) {
      throw new IOException(file + " holds an encrypted key; decrypt it with `openssl pkey`");
    }
    try {
      byte[] encoding = block.getContent();
      if (!block.getType().equals(PRIVATE_KEY)) {
        var algorithm = SubjectPublicKeyInfo.getInstance(publicKey.getEncoded()).getAlgorithm();
        encoding = new PrivateKeyInfo(algorithm, encoding).getEncoded();
      }
      return KeyFactory.getInstance(publicKey.getAlgorithm())
          .generatePrivate(new PKCS8EncodedKeySpec(encoding));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(
          "%s holds no valid %s key, which the certificate needs"
              .formatted(file, publicKey.getAlgorithm()),
          e);
    }
  }

  private List<PemObject> readBlocks() throws IOException {
    // A block that is commented out must not stay in use. A line of Base64 may start with "//".
    String active = text.replaceAll("(?m)^\\h*(#|;|//.*-----).*", "");
    // PemReader skips a boundary after a byte order mark, an indentation or another boundary.
    String separated = active.replaceAll("-----(BEGIN|END) [A-Z0-9 ]+-----", "\n$0\n");
    List<PemObject> blocks = new ArrayList<>();
    try (PemReader reader = new PemReader(new StringReader(separated))) {
      for (PemObject block = reader.readPemObject();
          block != null;
          block = reader.readPemObject()) {
        blocks.add(block);
      }
    } catch (IOException | DecoderException e) {
      throw new IOException(file + " is truncated or malformed: " + e.getMessage(), e);
    }
    return blocks;
  }

  static X509Certificate decodeCertificate(byte[] encoding) throws CertificateException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(encoding));
  }

  public static String formatCertificates(List<X509Certificate> certificates) {
    StringBuilder output = new StringBuilder();
    for (X509Certificate certificate : certificates) {
      try {
        output.append(formatBlock(CERTIFICATE, certificate.getEncoded()));
      } catch (CertificateEncodingException e) {
        throw new IllegalArgumentException("a parsed certificate has no encoding", e);
      }
    }
    return output.toString();
  }

  public static String formatPrivateKey(PrivateKey key) {
    return formatBlock(PRIVATE_KEY, key.getEncoded());
  }

  private static String formatBlock(String label, byte[] encoding) {
    StringWriter output = new StringWriter();
    try (PemWriter writer = new PemWriter(output)) {
      writer.writeObject(new PemObject(label, encoding));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toString();
  }

  @Override
  public String toString() {
    return file.toString();
  }
}
