package io.onelog.systemtests.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.bench.cluster.Checkout;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.systemtests.client.Program;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import javax.tools.ToolProvider;

/**
 * The build from which an upgrade starts: the checkout that {@code PREVIOUS_BUILD} names, or else a
 * copy of this build that is compiled with {@link ClusterVersion#NEWEST} lowered. The copy's
 * decoders reject every frame, entry and file of a later version.
 */
final class PreviousBuild {
  private static final String CLASS_PATH = ClusterVersion.class.getName().replace('.', '/');

  private PreviousBuild() {}

  /** Returns the launcher. A copy is created in {@code directory}, with {@code version}. */
  static String createLauncher(Path directory, ClusterVersion version)
      throws IOException, InterruptedException {
    String configuredDirectory = System.getenv("PREVIOUS_BUILD");
    if (configuredDirectory != null) {
      return new Checkout(Path.of(configuredDirectory)).getLauncher();
    }
    Path root = Checkout.findCurrent().directory();
    Path libraries = Files.createDirectories(directory).resolve("lib");
    Program.run("cp -r %s/bin %1$s/cli/target/lib %s".formatted(root, directory));
    Program.run("cp %s/cli/target/onelog-cli.jar %s".formatted(root, libraries));

    String source = Files.readString(root.resolve("core/src/main/java", CLASS_PATH + ".java"));
    Path sourceFile =
        Files.writeString(
            directory.resolve("ClusterVersion.java"),
            source.replace("NEWEST = " + ClusterVersion.NEWEST, "NEWEST = " + version));
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null,
                    null,
                    null,
                    "-proc:none",
                    "-d",
                    directory.toString(),
                    sourceFile.toString()))
        .isZero();
    try (DirectoryStream<Path> coreJars = Files.newDirectoryStream(libraries, "*onelog-core*.jar");
        FileSystem jar = FileSystems.newFileSystem(coreJars.iterator().next())) {
      Files.copy(
          directory.resolve(CLASS_PATH + ".class"),
          jar.getPath(CLASS_PATH + ".class"),
          StandardCopyOption.REPLACE_EXISTING);
    }
    return new Checkout(directory).getLauncher();
  }
}
