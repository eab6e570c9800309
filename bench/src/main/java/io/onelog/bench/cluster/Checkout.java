package io.onelog.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;

/** A checkout of Onelog, or an unpacked release archive. */
public record Checkout(Path directory) {
  /** Throws {@link IllegalArgumentException} if {@code directory} has no launcher. */
  public Checkout {
    directory = directory.toAbsolutePath().normalize();
    if (!Files.isExecutable(directory.resolve("bin/onelog"))) {
      throw new IllegalArgumentException("checkout " + directory + " has no executable bin/onelog");
    }
  }

  /** Returns the checkout from which this process runs. */
  public static Checkout findCurrent() {
    String launcher = System.getProperty("onelog.launcher");
    if (launcher == null) {
      throw new IllegalArgumentException("onelog.launcher is not set; run bin/onelog");
    }
    return new Checkout(Path.of(launcher, "..", ".."));
  }

  public String getLauncher() {
    return directory.resolve("bin/onelog").toString();
  }

  public String getScript(String name) {
    return directory.resolve("scripts", name).toString();
  }

  /** Has the launcher rebuild the jars if a source is newer. */
  public void buildIfNeeded() throws IOException, InterruptedException {
    Programs.runCommand(getLauncher(), "--version");
  }

  /** Copies the current build to {@code target}, where later edits and builds do not change it. */
  public Checkout copyBuild(Path target) throws IOException, InterruptedException {
    if (Files.isDirectory(directory.resolve("lib"))) {
      return this;
    }
    buildIfNeeded();
    copyFiles(directory.resolve("bin"), target.resolve("bin"));
    copyFiles(directory.resolve("cli/target/lib"), target.resolve("lib"));
    Files.copy(
        directory.resolve("cli/target/onelog-cli.jar"), target.resolve("lib/onelog-cli.jar"));
    copyFiles(directory.resolve("scripts"), target.resolve("scripts"));
    Checkout copy = new Checkout(target);
    if (hasAotCache()) {
      // The copy has another class path, which the existing cache does not fit.
      Programs.runCommand(copy.getLauncher(), "create-aot-cache");
    }
    return copy;
  }

  private boolean hasAotCache() throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("cli/target"))) {
      return files.anyMatch(file -> file.toString().endsWith(".aot"));
    }
  }

  private static void copyFiles(Path source, Path target) throws IOException {
    Files.createDirectories(target);
    try (Stream<Path> files = Files.list(source)) {
      for (Path file : files.toList()) {
        Files.copy(
            file, target.resolve(source.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }
}
