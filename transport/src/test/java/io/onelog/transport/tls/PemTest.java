package io.onelog.transport.tls;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PemTest {
  private static final Path FILE = Path.of("ca.pem");

  @Test
  void shouldReadBase64LineThatStartsWithTwoSlashes() throws Exception {
    byte[] encoding = TlsFixture.CA.signer().chain().getFirst().getEncoded();
    Arrays.fill(encoding, encoding.length - 6, encoding.length, (byte) 0xff);
    String body = Base64.getEncoder().encodeToString(encoding).replace("//", "\n//");
    String text = "-----BEGIN CERTIFICATE-----\n" + body + "\n-----END CERTIFICATE-----\n";

    assertThat(new Pem(FILE, text).parseCertificates().getFirst().getEncoded()).isEqualTo(encoding);
  }

  @Test
  void shouldReadBlocksAsEditorsAndTemplatesSaveThem() throws Exception {
    var expected =
        List.of(
            TlsFixture.CA.signer().getCertificate(), TlsFixture.OTHER_CA.signer().getCertificate());
    String text = Pem.formatCertificates(expected);
    String byteOrderMark = "\357\273\277";

    for (String variant :
        List.of(
            byteOrderMark + text,
            text.replace("\n", "\r\n"),
            text.indent(4),
            text.replace("\n", " "),
            text.replace("\n", ""))) {
      assertThat(new Pem(FILE, variant).parseCertificates()).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"#", "//", " // ", ";"})
  void shouldIgnoreBlockThatIsCommentedOut(String prefix) throws Exception {
    String removed = Pem.formatCertificates(TlsFixture.CA.signer().chain());
    String kept = Pem.formatCertificates(TlsFixture.OTHER_CA.signer().chain());

    assertThat(new Pem(FILE, removed.replaceAll("(?m)^", prefix) + kept).parseCertificates())
        .isEqualTo(TlsFixture.OTHER_CA.signer().chain());
  }
}
