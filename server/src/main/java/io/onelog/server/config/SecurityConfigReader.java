package io.onelog.server.config;

import io.onelog.security.SecurityConfig;
import java.nio.file.Path;

/** Reads the {@code security} table and each client listener's {@code authentication} key. */
final class SecurityConfigReader {
  private SecurityConfigReader() {}

  static SecurityConfig readConfig(Settings settings, Path baseDirectory) {
    boolean isEnabled = takeBoolean(settings, "security.enabled", false);
    return new SecurityConfig(
        takeBoolean(settings, "mqtt.authentication", isEnabled),
        takeBoolean(settings, "kafka.authentication", isEnabled),
        takeBoolean(settings, "http.authentication", isEnabled),
        settings
            .take("security.admin_password_file", ValueParsers.createPathParser(baseDirectory))
            .orElse(null),
        takeBoolean(settings, "security.reset_admin_password", false),
        DeviceConfigReader.readConfig(settings, baseDirectory));
  }

  private static boolean takeBoolean(Settings settings, String key, boolean defaultValue) {
    return settings.take(key, ValueParsers::parseBoolean).orElse(defaultValue);
  }
}
