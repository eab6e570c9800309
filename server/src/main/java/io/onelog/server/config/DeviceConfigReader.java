package io.onelog.server.config;

import static io.onelog.security.device.CredentialPolicy.DEFAULT_MIN_PASSWORD_LENGTH;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.onelog.core.TextFiles;
import io.onelog.security.device.DeviceConfig;
import io.onelog.security.device.JwtAuthenticator;
import io.onelog.security.device.JwtConfig;
import io.onelog.security.device.PasswordDigester;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads the tables {@code mqtt.passwords} and {@code mqtt.jwt}, and checks their files. */
final class DeviceConfigReader {
  private DeviceConfigReader() {}

  static DeviceConfig readConfig(Settings settings, Path baseDirectory) {
    Optional<PasswordDigester> peppered =
        settings.take(
            "mqtt.passwords.pepper_file", name -> readPepper(baseDirectory.resolve(name)));
    int minLength =
        settings
            .take("mqtt.passwords.min_length", ValueParsers.createIntParser(1, 256))
            .orElse(DEFAULT_MIN_PASSWORD_LENGTH);
    if (minLength < DEFAULT_MIN_PASSWORD_LENGTH && peppered.isEmpty()) {
      throw new ConfigException(
          ("mqtt.passwords.min_length=%d requires mqtt.passwords.pepper_file, because a password"
                  + " of under %d characters can be recovered from a copy of the data directory")
              .formatted(minLength, DEFAULT_MIN_PASSWORD_LENGTH));
    }
    return new DeviceConfig(
        peppered.orElse(PasswordDigester.WITHOUT_PEPPER),
        minLength,
        readJwtConfig(settings, baseDirectory));
  }

  /** Surrounding white space is ignored, so that an editor's final newline changes nothing. */
  private static PasswordDigester readPepper(Path file) {
    try {
      return new PasswordDigester(Files.readString(file, ISO_8859_1).strip().getBytes(ISO_8859_1));
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "cannot read " + file + ": " + e.getClass().getSimpleName(), e);
    }
  }

  private static @Nullable JwtConfig readJwtConfig(Settings settings, Path baseDirectory) {
    Optional<Path> keysFile =
        settings.take("mqtt.jwt.keys", ValueParsers.createPathParser(baseDirectory));
    String issuer = settings.take("mqtt.jwt.issuer", text -> text).orElse("");
    String audience = settings.take("mqtt.jwt.audience", text -> text).orElse("");
    if (keysFile.isEmpty() && issuer.isEmpty() && audience.isEmpty()) {
      return null;
    }
    if (keysFile.isEmpty() || issuer.isEmpty() || audience.isEmpty()) {
      throw new ConfigException("mqtt.jwt needs all of keys, issuer and audience");
    }
    JwtConfig config = new JwtConfig(keysFile.get(), issuer, audience);
    try {
      JwtAuthenticator.checkKeysFile(
          config, () -> TextFiles.decodeText(Files.readAllBytes(config.keysFile())));
    } catch (IllegalArgumentException e) {
      throw new ConfigException("invalid mqtt.jwt.keys: " + e.getMessage(), e);
    }
    return config;
  }
}
