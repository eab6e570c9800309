package io.onelog.transport.tls;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.core.time.ClusterClock;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the files of one listener. New contents are used only if two consecutive checks read the
 * same bytes, so a file that is being written is left alone. The identity, the authorities and the
 * ticket secret are replaced independently, so an error in one does not keep the others old.
 */
final class CertificateReloader {
  private static final Logger LOGGER = LoggerFactory.getLogger(CertificateReloader.class);

  /** Puts material into use, or throws and keeps the previous material. */
  interface Installer {
    /** With {@code checksIdentity}, the cluster port refuses what other nodes would refuse. */
    void installMaterial(TlsMaterial material, boolean checksIdentity) throws IOException;
  }

  private final String listenerName;
  private final boolean isClusterPort;
  private final TlsSettings settings;
  private final ClusterClock clock;
  private final Installer installer;
  private final Counter successCounter;
  private final Counter failureCounter;
  private volatile TlsMaterial material;
  private boolean isIdentityChecked = true;
  private TlsMaterial.Contents previousContents;
  private TlsMaterial.@Nullable Contents validContents;
  private volatile @Nullable String lastError;

  /**
   * Installs the files' present contents, or throws. Dates are left to {@link #checkFiles}, because
   * cluster time is not known yet.
   */
  CertificateReloader(
      String listenerName,
      boolean isClusterPort,
      TlsSettings settings,
      ClusterClock clock,
      MeterRegistry metrics,
      Installer installer)
      throws IOException {
    this.listenerName = listenerName;
    this.isClusterPort = isClusterPort;
    this.settings = settings;
    this.clock = clock;
    this.installer = installer;
    try {
      previousContents = TlsMaterial.Contents.read(settings);
      material = parseStrictly(previousContents);
      validContents = previousContents;
      installer.installMaterial(material, true);
    } catch (IOException e) {
      throw new IOException("tls." + listenerName + ": " + e.getMessage(), e);
    }
    successCounter =
        metrics.counter("onelog.tls.reloads", "listener", listenerName, "result", "success");
    failureCounter =
        metrics.counter("onelog.tls.reloads", "listener", listenerName, "result", "failure");
    Gauge.builder("onelog.tls.files.invalid", () -> lastError == null ? 0 : 1)
        .tag("listener", listenerName)
        .register(metrics);
    registerExpiryGauge(metrics, "certificate", current -> current.identity().chain());
    if (settings.caFile() != null) {
      registerExpiryGauge(metrics, "ca", TlsMaterial::authorities);
    }
  }

  /** Reads the files, which blocks. One error is counted and logged once while it lasts. */
  synchronized void checkFiles() {
    TlsMaterial.Contents contents = TlsMaterial.Contents.read(settings);
    boolean isStable = contents.equals(previousContents);
    previousContents = contents;
    List<String> errors = new ArrayList<>(contents.errors());
    if (contents.equals(validContents)) {
      checkValidity(material.identity(), errors);
    } else if (isStable) {
      installFirstAccepted(
          TlsMaterial.parse(chooseIdentity(contents, errors), contents, errors), errors);
      validContents = errors.isEmpty() ? contents : null;
      if (errors.isEmpty()) {
        successCounter.increment();
        LOGGER.info("Reloaded the TLS files of the {} listener: {}", listenerName, material);
      }
    } else {
      return;
    }
    String error = errors.isEmpty() ? null : errors.getFirst();
    if (error != null && !error.equals(lastError)) {
      failureCounter.increment();
      LOGGER.warn("The {} listener cannot use all of its TLS files: {}", listenerName, errors);
    }
    lastError = error;
  }

  private static TlsMaterial parseStrictly(TlsMaterial.Contents contents) throws IOException {
    List<String> errors = new ArrayList<>(contents.errors());
    if (errors.isEmpty()) {
      CertifiedKey identity = CertifiedKey.parse(contents.certificate(), contents.key());
      TlsMaterial parsed = TlsMaterial.parse(identity, contents, errors);
      if (errors.isEmpty()) {
        return parsed;
      }
    }
    throw new IOException(errors.getFirst());
  }

  /** Returns the identity in {@code contents} if it is valid, else the one in use. */
  private CertifiedKey chooseIdentity(TlsMaterial.Contents contents, List<String> errors) {
    try {
      CertifiedKey identity = CertifiedKey.parse(contents.certificate(), contents.key());
      return checkValidity(identity, errors) ? identity : material.identity();
    } catch (IOException | RuntimeException e) {
      errors.add(String.valueOf(e.getMessage()));
      return material.identity();
    }
  }

  private boolean checkValidity(CertifiedKey identity, List<String> errors) {
    return identity.chain().stream().allMatch(link -> checkValidity(link, errors));
  }

  private boolean checkValidity(X509Certificate certificate, List<String> errors) {
    Instant notBefore = certificate.getNotBefore().toInstant();
    Instant notAfter = certificate.getNotAfter().toInstant();
    boolean isValid =
        clock.getLatestMillis() >= notBefore.toEpochMilli()
            && clock.getEarliestMillis() <= notAfter.toEpochMilli();
    if (!isValid) {
      errors.add(
          "the certificate in %s is valid only from %s to %s (subject=%s)"
              .formatted(
                  settings.certificateFile(),
                  notBefore,
                  notAfter,
                  certificate.getSubjectX500Principal()));
    }
    return isValid;
  }

  /**
   * Installs {@code parsed}, or else its authorities and ticket secret with the identity in use.
   */
  private void installFirstAccepted(TlsMaterial parsed, List<String> errors) {
    if (!tryInstall(parsed, true, errors)) {
      tryInstall(
          parsed.authorities().isEmpty() && isClusterPort
              ? parsed.withIdentityAndIssuers(material)
              : parsed.withIdentity(material.identity()),
          false,
          errors);
    }
  }

  private boolean tryInstall(TlsMaterial candidate, boolean checksIdentity, List<String> errors) {
    try {
      if (!candidate.equals(material) || (checksIdentity && !isIdentityChecked)) {
        installer.installMaterial(candidate, checksIdentity);
        material = candidate;
        isIdentityChecked = checksIdentity;
      }
      return true;
    } catch (IOException | RuntimeException e) {
      errors.add(String.valueOf(e.getMessage()));
      return false;
    }
  }

  private void registerExpiryGauge(
      MeterRegistry metrics, String file, Function<TlsMaterial, List<X509Certificate>> selector) {
    Gauge.builder(
            "onelog.tls.expiry.timestamp.seconds",
            () ->
                selector.apply(material).stream()
                    .mapToLong(link -> link.getNotAfter().toInstant().getEpochSecond())
                    .min()
                    .orElse(0))
        .tags("listener", listenerName, "file", file)
        .register(metrics);
  }
}
