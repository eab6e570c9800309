package io.onelog.server;

import io.onelog.kafka.compression.KafkaCompressor;
import io.onelog.metadata.NodeRole;
import io.onelog.server.config.ConfigException;
import io.onelog.server.config.NodeConfig;
import io.onelog.stream.record.Compression;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** Finds the faults of a host that would stop a node later, or with a misleading error. */
public final class StartupChecks {
  /** The size of all native libraries, rounded up. */
  private static final int LIBRARY_BYTES = 8 << 20;

  private StartupChecks() {}

  /** Throws a {@link ConfigException} that names the first fault and its remedy. */
  public static void checkHost(NodeConfig config) {
    checkSettings(config);
    checkTemporaryDirectory(Path.of(System.getProperty("java.io.tmpdir")));
    if (config.hasRole(NodeRole.STORAGE)) {
      List.of(Compression.SNAPPY, Compression.ZSTD).forEach(StartupChecks::loadCodec);
    }
  }

  /** Throws a {@link ConfigException} if the settings conflict, or exceed the resources. */
  public static void checkSettings(NodeConfig config) {
    config.budget().checkMinimums();
    config.modules().checkSizeLimits();
    if (config.hasRole(NodeRole.GATEWAY)) {
      config
          .budget()
          .checkRecordSize(
              config.modules().publish().maxRecordBytes(), config.gatewayThreadCount());
    }
    config.modules().checkMessageSize();
    config.modules().checkTimeouts();
  }

  /** Linux denies the execute permission of every file on a file system mounted with noexec. */
  static void checkTemporaryDirectory(Path directory) {
    String fault;
    try {
      Path probe = Files.createTempFile(directory, "onelog", ".probe");
      Files.setPosixFilePermissions(probe, PosixFilePermissions.fromString("rwx------"));
      boolean isExecutable = Files.isExecutable(probe);
      Files.delete(probe);
      if (isExecutable && directory.toFile().getUsableSpace() >= LIBRARY_BYTES) {
        return;
      }
      fault = isExecutable ? "has less than " + LIBRARY_BYTES + " bytes free" : "is mounted noexec";
    } catch (IOException e) {
      fault = "cannot be written (" + e + ")";
    }
    throw new ConfigException(
        ("the temporary directory %s %s, and native libraries are loaded from there: name another"
                + " with -Djava.io.tmpdir in JAVA_OPTS")
            .formatted(directory, fault));
  }

  /** Otherwise the first batch in that codec would stop the node. */
  private static void loadCodec(Compression compression) {
    try {
      var _ = new KafkaCompressor().compressRecords(compression, ByteBuffer.allocate(1));
    } catch (LinkageError | RuntimeException e) {
      throw new ConfigException("cannot load the native library for " + compression + ": " + e, e);
    }
  }
}
