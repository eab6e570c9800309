package io.onelog.transport.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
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
import java.util.Base64;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The text of a PEM file (RFC 7468). Error messages name {@code file} and never quote {@code text}.
 */
public record Pem(Path file, String text) {
  private static final Pattern BEGIN_LINE = Pattern.compile("-----BEGIN ([A-Z0-9 ]+)-----");
  private static final String CERTIFICATE = "CERTIFICATE";
  private static final String PRIVATE_KEY = "PRIVATE KEY";
  private static final int LINE_LENGTH = 64;

  private record Block(String label, String body) {}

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
    for (Block block : splitBlocks()) {
      if (block.label().equals(CERTIFICATE)) {
        try {
          certificates.add(decodeCertificate(Base64.getMimeDecoder().decode(block.body())));
        } catch (CertificateException | IllegalArgumentException e) {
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
    Block block =
        splitBlocks().stream()
            .filter(candidate -> candidate.label().endsWith(PRIVATE_KEY))
            .findFirst()
            .orElseThrow(() -> new IOException(file + " holds no PEM private key"));
    if (block.label().startsWith("ENCRYPTED") || block.body().contains("Proc-Type:")) {
      throw new IOException(file + " holds an encrypted key; decrypt it with `openssl pkey`");
    }
    try {
      byte[] encoding = Base64.getMimeDecoder().decode(block.body());
      if (!block.label().equals(PRIVATE_KEY)) {
        byte[] algorithm = Der.getContents(Der.getContents(publicKey.getEncoded()));
        encoding =
            Der.encodeSequence(
                Der.encodeInteger(BigInteger.ZERO),
                Der.encodeSequence(algorithm),
                Der.encodeValue(Der.OCTET_STRING, encoding));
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

  private List<Block> splitBlocks() throws IOException {
    List<Block> blocks = new ArrayList<>();
    // A block that is commented out must not stay in use. A line of Base64 may start with "//".
    String active = text.replaceAll("(?m)^\\h*(#|;|//.*-----).*", "");
    Matcher begin = BEGIN_LINE.matcher(active);
    int index = 0;
    while (begin.find(index)) {
      String endLine = "-----END " + begin.group(1) + "-----";
      int end = active.indexOf(endLine, begin.end());
      if (end < 0) {
        throw new IOException(file + " is truncated: " + endLine + " is missing");
      }
      blocks.add(new Block(begin.group(1), active.substring(begin.end(), end)));
      index = end + endLine.length();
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
    String body = Base64.getMimeEncoder(LINE_LENGTH, new byte[] {'\n'}).encodeToString(encoding);
    return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
  }

  @Override
  public String toString() {
    return file.toString();
  }
}
