package io.onelog.server.config;

import io.onelog.core.net.PeerIdentity;
import io.onelog.transport.tls.CipherSuites;
import io.onelog.transport.tls.TlsSettings;
import io.onelog.transport.tls.TlsSettings.ClientCertificates;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The {@code tls} table. A listener's settings are null if it uses plaintext.
 *
 * @param handshakeThreadCount the threads for the handshakes of the MQTT listener
 * @param reloadInterval how often the files are read
 */
public record TlsConfig(
    @Nullable TlsSettings cluster,
    @Nullable TlsSettings mqtt,
    @Nullable TlsSettings kafka,
    @Nullable TlsSettings http,
    int handshakeThreadCount,
    Duration reloadInterval) {
  private static final int MAX_HANDSHAKE_THREADS = 256;
  private static final int MAX_DEFAULT_HANDSHAKE_THREADS = 4;
  private static final Duration DEFAULT_RELOAD_INTERVAL = Duration.ofSeconds(2);

  /** The keys of {@code tls} that a listener's table inherits. */
  private record Files(Optional<Path> certificate, Optional<Path> key, Optional<Path> ca) {
    static Files read(Settings settings, String table, Path baseDirectory) {
      return new Files(
          settings.take(table + ".certificate", ValueParsers.createPathParser(baseDirectory)),
          settings.take(table + ".key", ValueParsers.createPathParser(baseDirectory)),
          settings.take(table + ".ca", ValueParsers.createPathParser(baseDirectory)));
    }

    Files inheritFrom(Files shared) {
      return new Files(certificate.or(shared::certificate), key.or(shared::key), ca.or(shared::ca));
    }
  }

  private record Reader(
      Settings settings, Path baseDirectory, Files shared, @Nullable Path ticketSecretFile) {
    @Nullable TlsSettings readListener(String name, ClientCertificates defaultWithCa) {
      String table = "tls." + name;
      Files files = Files.read(settings, table, baseDirectory).inheritFrom(shared);
      boolean isCluster = name.equals("cluster");
      ClientCertificates clientCertificates =
          isCluster
              ? ClientCertificates.REQUIRED
              : takeEnum(table + ".client_certificates", ClientCertificates.class)
                  .orElse(files.ca().isPresent() ? defaultWithCa : ClientCertificates.NONE);
      PeerIdentity.Kind defaultKind =
          isCluster
              ? PeerIdentity.Kind.DEVICE
              : takeEnum(table + ".default_identity", PeerIdentity.Kind.class)
                  .orElse(PeerIdentity.Kind.DEVICE);
      TlsSettings.Provider provider =
          name.equals("http")
              ? TlsSettings.Provider.JDK
              : takeEnum(table + ".provider", TlsSettings.Provider.class)
                  .orElse(TlsSettings.Provider.AUTO);
      // Any TLS key counts, so that a forgotten one is an error and never means plaintext.
      boolean isConfigured =
          files.certificate().or(files::key).or(files::ca).isPresent()
              || (!isCluster && clientCertificates != ClientCertificates.NONE);
      if (!settings.take(table + ".enabled", ValueParsers::parseBoolean).orElse(isConfigured)) {
        return null;
      }
      try {
        return new TlsSettings(
            files.certificate().orElseThrow(() -> createMissingKeyError("certificate")),
            files.key().orElseThrow(() -> createMissingKeyError("key")),
            files.ca().orElse(null),
            isCluster || name.equals("http") ? null : ticketSecretFile,
            clientCertificates,
            defaultKind,
            CipherSuites.DEFAULT,
            provider);
      } catch (IllegalArgumentException e) {
        throw new ConfigException(table + ": " + e.getMessage(), e);
      }
    }

    @Nullable TlsSettings readMqttListener() {
      TlsSettings listener = readListener("mqtt", ClientCertificates.OPTIONAL);
      List<String> suiteNames = settings.takeStrings("mqtt.tls_cipher_suites");
      if (listener == null && !suiteNames.isEmpty()) {
        throw new ConfigException(
            "mqtt.tls_cipher_suites is set, but the MQTT listener has no TLS");
      }
      try {
        return listener == null ? null : listener.withCipherSuites(new CipherSuites(suiteNames));
      } catch (IllegalArgumentException e) {
        throw new ConfigException("mqtt.tls_cipher_suites: " + e.getMessage(), e);
      }
    }

    private <E extends Enum<E>> Optional<E> takeEnum(String key, Class<E> type) {
      return settings.take(key, text -> ValueParsers.parseEnum(type, text));
    }

    private static IllegalArgumentException createMissingKeyError(String key) {
      return new IllegalArgumentException(key + " is required, in this table or in tls");
    }
  }

  static TlsConfig read(Settings settings, Path baseDirectory) {
    Reader reader =
        new Reader(
            settings,
            baseDirectory,
            Files.read(settings, "tls", baseDirectory),
            settings
                .take("tls.ticket_secret", ValueParsers.createPathParser(baseDirectory))
                .orElse(null));
    Duration reloadInterval =
        settings
            .take("tls.reload_interval", ValueParsers::parseDuration)
            .orElse(DEFAULT_RELOAD_INTERVAL);
    if (reloadInterval.toMillis() < 1) {
      throw new ConfigException("tls.reload_interval must be at least 1ms");
    }
    int coreCount = Runtime.getRuntime().availableProcessors();
    return new TlsConfig(
        reader.readListener("cluster", ClientCertificates.REQUIRED),
        reader.readMqttListener(),
        reader.readListener("kafka", ClientCertificates.OPTIONAL),
        // A browser that is asked for a certificate shows a dialog.
        reader.readListener("http", ClientCertificates.NONE),
        settings
            .take("tls.handshake_threads", ValueParsers.createIntParser(1, MAX_HANDSHAKE_THREADS))
            .orElse(Math.clamp(coreCount / 2, 1, MAX_DEFAULT_HANDSHAKE_THREADS)),
        reloadInterval);
  }
}
