package io.onelog.cli.credentials;

import io.onelog.cli.client.ApiClient;
import io.onelog.cli.client.ApiCommand;
import io.onelog.cli.client.CommandException;
import io.onelog.cli.client.ExitCodes;
import io.onelog.cli.client.Output;
import io.onelog.security.device.CredentialPolicy;
import io.onelog.server.api.CredentialRoutes;
import io.onelog.session.CredentialOutcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks a whole credential file, and only then imports it. */
@Command(
    name = "import",
    description = {
      "Sets the passwords of devices from a CSV file with the columns client_id and password.",
      "A file with any invalid row changes nothing. Repeating an import is safe."
    })
public final class ImportCommand extends ApiCommand {
  @Parameters(paramLabel = "FILE", description = "The CSV file, or - for standard input.")
  private Path file = Path.of("-");

  @Option(names = "--dry-run", description = "Checks the file and changes nothing.")
  private boolean isDryRun;

  /** The document that {@code --json} prints. */
  record Report(int deviceCount, int changedCount, int revokedCount) {}

  @Override
  protected int runCommand(ApiClient client, Output output) throws IOException {
    if (!isDryRun) {
      client.checkPasswordTransport();
    }
    CredentialPolicy policy = client.fetchDocument("/v1/device-policy", CredentialPolicy.class);
    byte[] content =
        file.toString().equals("-") ? System.in.readAllBytes() : Files.readAllBytes(file);
    CredentialFile credentials = new CredentialFile(content, policy);
    int rowCount = checkFile(credentials, output);
    if (isDryRun) {
      output.printResult(
          new Report(rowCount, 0, 0),
          String.format(Locale.ROOT, "The file is valid and has %,d devices.", rowCount));
      return ExitCodes.OK;
    }
    BatchUploader uploader =
        new BatchUploader(
            batch ->
                client.sendRequest(
                    "POST",
                    "/v1/devices/import",
                    new CredentialRoutes.Import(batch),
                    CredentialOutcome.class),
            output::printDiagnostic,
            rowCount,
            BatchUploader.RETRY_DELAY);
    credentials.visitRows(uploader::addRow);
    CredentialOutcome outcome = uploader.finishUpload();
    output.printResult(
        new Report(rowCount, outcome.changedCount(), outcome.revokedCount()),
        String.format(
            Locale.ROOT,
            "Imported %,d devices: %,d new or changed, %,d unchanged.",
            rowCount,
            outcome.changedCount(),
            rowCount - outcome.changedCount()));
    if (outcome.revokedCount() > 0) {
      output.printDiagnostic(
          "Revoked devices among them: %d. They stay revoked until 'onelog device restore'."
              .formatted(outcome.revokedCount()));
    }
    return ExitCodes.OK;
  }

  private int checkFile(CredentialFile credentials, Output output) {
    CredentialFile.Summary summary = credentials.checkRows();
    summary.errors().forEach(error -> output.printDiagnostic(file + ", " + error));
    if (summary.errorCount() > 0) {
      throw new CommandException(
          ExitCodes.USAGE,
          String.format(
              Locale.ROOT,
              "%s has %,d %s; nothing was imported",
              file,
              summary.errorCount(),
              summary.errorCount() == 1 ? "error" : "errors"));
    }
    if (summary.rowCount() == 0) {
      throw new CommandException(ExitCodes.USAGE, file + " has no row below its header");
    }
    return summary.rowCount();
  }
}
