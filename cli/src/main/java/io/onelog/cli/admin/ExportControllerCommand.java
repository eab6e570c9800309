package io.onelog.cli.admin;

import io.onelog.cli.client.Output;
import io.onelog.server.api.ControllerExport;
import io.onelog.storage.disk.ReadOnlyFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code onelog log export-controller}. */
@Command(
    name = "export-controller",
    description = "Prints the streams, group offsets, user names and rules of a voter as JSON.")
final class ExportControllerCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DATA_DIR", description = "The node's data_dir.")
  private Path directory = Path.of("");

  @Override
  public Integer call() throws IOException {
    Output output = new Output();
    List<String> problems = new ArrayList<>();
    try (ReadOnlyFileSystem files = ReadOnlyFileSystem.open(directory)) {
      output.printJson(ControllerExport.readDirectory(directory, files, problems::add));
    }
    return LogCommand.reportProblems(problems, output);
  }
}
