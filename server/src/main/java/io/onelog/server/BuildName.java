package io.onelog.server;

import static java.util.Objects.requireNonNullElse;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import java.util.zip.ZipFile;

/**
 * Names the running build: its release, and a checksum that differs between builds of a release.
 */
public final class BuildName {
  private BuildName() {}

  /** Returns a name such as {@code 0.2.0+5c1e09ab}. It reads the directories of Onelog's jars. */
  public static String computeName() {
    CRC32C checksum = new CRC32C();
    Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getProperty("java.class.path"))
        .map(File::new)
        .filter(file -> file.getName().matches(".*onelog-.*\\.jar"))
        .sorted(Comparator.comparing(File::getName))
        .forEach(jar -> addEntries(jar, checksum));
    String release =
        requireNonNullElse(BuildName.class.getPackage().getImplementationVersion(), "unknown");
    return "%s+%08x".formatted(release, checksum.getValue());
  }

  private static void addEntries(File jar, CRC32C checksum) {
    try (ZipFile archive = new ZipFile(jar)) {
      archive.stream()
          .filter(entry -> !entry.getName().startsWith("META-INF/"))
          .map(entry -> entry.getName() + entry.getCrc())
          .sorted()
          .forEach(entry -> checksum.update(entry.getBytes(StandardCharsets.UTF_8)));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
