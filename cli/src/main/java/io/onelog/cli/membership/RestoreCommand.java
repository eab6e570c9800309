package io.onelog.cli.membership;

import io.onelog.cli.client.ExitCodes;
import io.onelog.metadata.identity.Declaration;
import io.onelog.metadata.identity.IdentityFile;
import io.onelog.storage.disk.ReadOnlyFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code onelog node restore}. */
@Command(
    name = "restore",
    description = {
      "Marks the data directory of a stopped node on this machine as a restored copy.",
      "The node then neither votes nor serves until every node that may hold later commits has"
          + " answered, or `onelog node accept-loss` has named it."
    })
final class RestoreCommand implements Callable<Integer> {
  @Mixin private DataDirectoryOptions options = new DataDirectoryOptions();
  @Spec private CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException {
    Path directory = options.resolveDirectory();
    try (ReadOnlyFileSystem fileSystem = ReadOnlyFileSystem.open(directory)) {
      int nodeId = IdentityFile.readIdentity(fileSystem).nodeId();
      DataDirectoryOptions.writeDeclaration(directory, Declaration.RESTORED);
      spec.commandLine()
          .getOut()
          .printf("%s is marked as a restored copy of node %d.%n", directory, nodeId);
    }
    return ExitCodes.OK;
  }
}
