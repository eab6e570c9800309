package io.onelog.cli.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PasswordEncodingTest {
  @ParameterizedTest
  @ValueSource(strings = {"UTF-16", "windows-1252"})
  void shouldRefusePasswordFileInOtherEncoding(Charset charset, @TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("password"), "pässword-0123456789\n", charset);

    assertThatThrownBy(() -> Secrets.readSecret(file, "", "")).hasMessageContaining("not UTF-8");
  }
}
