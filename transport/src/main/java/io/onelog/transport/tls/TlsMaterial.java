package io.onelog.transport.tls;

import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parsed files of one listener.
 *
 * @param authorities empty if the listener has no CA file
 */
record TlsMaterial(
    CertifiedKey identity, List<X509Certificate> authorities, @Nullable String ticketSecret) {
  private static final int MIN_TICKET_SECRET_LENGTH = 32;

  /**
   * The unparsed files, which are compared to detect a change. An unreadable file is empty.
   *
   * @param errors why files were unreadable
   */
  record Contents(
      Pem certificate, Pem key, @Nullable Pem ca, @Nullable Pem ticketSecret, List<String> errors) {
    static Contents read(TlsSettings settings) {
      List<String> errors = new ArrayList<>();
      Path caFile = settings.caFile();
      Path secretFile = settings.ticketSecretFile();
      return new Contents(
          readFile(settings.certificateFile(), errors),
          readFile(settings.keyFile(), errors),
          caFile == null ? null : readFile(caFile, errors),
          secretFile == null ? null : readFile(secretFile, errors),
          errors);
    }

    private static Pem readFile(Path file, List<String> errors) {
      try {
        return Pem.read(file);
      } catch (IOException e) {
        errors.add(String.valueOf(e.getMessage()));
        return new Pem(file, "");
      }
    }
  }

  /**
   * Combines {@code identity} with what is usable in the CA and ticket secret files, and adds what
   * is not to {@code errors}. Nothing is carried over from earlier files, so that an error never
   * keeps a removed authority or secret in use.
   */
  static TlsMaterial parse(CertifiedKey identity, Contents contents, List<String> errors) {
    String ticketSecret =
        contents.ticketSecret() == null ? null : contents.ticketSecret().text().strip();
    if (ticketSecret != null && ticketSecret.length() < MIN_TICKET_SECRET_LENGTH) {
      errors.add(
          "%s must hold at least %d random characters"
              .formatted(contents.ticketSecret(), MIN_TICKET_SECRET_LENGTH));
      ticketSecret = null;
    }
    return new TlsMaterial(
        identity,
        contents.ca() == null ? List.of() : contents.ca().parseUsableCertificates(errors::add),
        ticketSecret);
  }

  TlsMaterial withIdentity(CertifiedKey replacement) {
    return new TlsMaterial(replacement, authorities, ticketSecret);
  }

  /** Returns a copy with the identity of {@code previous} and the authorities that issued it. */
  TlsMaterial withIdentityAndIssuers(TlsMaterial previous) {
    List<X509Certificate> issuers =
        Issuers.selectIssuers(previous.identity.chain(), previous.authorities);
    return new TlsMaterial(
        previous.identity,
        Stream.concat(authorities.stream(), issuers.stream()).distinct().toList(),
        ticketSecret);
  }

  @Override
  public String toString() {
    return identity + ", valid until " + identity.getCertificate().getNotAfter().toInstant();
  }
}
