package io.onelog.cli.credentials;

import io.onelog.cli.client.ApiClient;
import io.onelog.cli.client.ApiCommand;
import io.onelog.cli.client.Confirmation;
import io.onelog.cli.client.ExitCodes;
import io.onelog.cli.client.Output;
import io.onelog.cli.client.Secrets;
import io.onelog.server.api.CredentialRoutes;
import io.onelog.session.CredentialOutcome;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Base64;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change the credential of one device. */
public abstract class DeviceChangeCommand extends ApiCommand {
  @Parameters(paramLabel = "CLIENT_ID", description = "The device's MQTT client id.")
  String clientId = "";

  CredentialOutcome sendChange(
      ApiClient client, String method, String pathSuffix, @Nullable Object body) {
    String path = ApiClient.formatPath("/v1/devices/%s", clientId) + pathSuffix;
    return client.sendRequest(method, path, body, CredentialOutcome.class);
  }

  /** {@code onelog device set-password}. */
  @Command(
      name = "set-password",
      description =
          "Sets a device's password, by default from a prompt. Its connection stays open.")
  public static final class SetPassword extends DeviceChangeCommand {
    private static final int GENERATED_BYTES = 18;

    @ArgGroup private Source source = new Source();

    static final class Source {
      @Option(
          names = "--from-file",
          paramLabel = "FILE",
          description = "Reads the new password from FILE, or - for standard input.")
      @Nullable Path file;

      @Option(names = "--generate", description = "Generates a random password and prints it.")
      boolean generates;
    }

    /** The document that {@code --generate --json} prints. */
    record Generated(String clientId, String password) {}

    @Override
    protected int runCommand(ApiClient client, Output output) throws IOException {
      client.checkPasswordTransport();
      String password =
          source.generates
              ? generatePassword()
              : Secrets.readSecret(
                  source.file, "New password of the device", "--from-file or --generate");
      CredentialOutcome outcome =
          sendChange(client, "PUT", "/password", new CredentialRoutes.Password(password));
      if (source.generates) {
        output.printResult(new Generated(clientId, password), password);
      } else {
        output.printResult(outcome, "Set the password of " + clientId + ".");
      }
      if (outcome.revokedCount() > 0) {
        output.printDiagnostic(clientId + " stays revoked until 'onelog device restore'.");
      }
      return ExitCodes.OK;
    }

    private static String generatePassword() {
      byte[] bytes = new byte[GENERATED_BYTES];
      new SecureRandom().nextBytes(bytes);
      return Base64.getUrlEncoder().encodeToString(bytes);
    }
  }

  /** {@code onelog device revoke}. */
  @Command(
      name = "revoke",
      description =
          "Disconnects a device without its will, and refuses its password, certificate and"
              + " tokens. Its session is kept.")
  public static final class Revoke extends DeviceChangeCommand {
    @Override
    protected int runCommand(ApiClient client, Output output) {
      CredentialOutcome outcome = sendChange(client, "PUT", "/revocation", null);
      output.printResult(
          outcome,
          outcome.disconnectedCount() > 0
              ? "Revoked and disconnected " + clientId + "."
              : "Revoked " + clientId + ", which was not connected.");
      return ExitCodes.OK;
    }
  }

  /** {@code onelog device restore}. */
  @Command(name = "restore", description = "Ends the revocation of a device.")
  public static final class Restore extends DeviceChangeCommand {
    @Override
    protected int runCommand(ApiClient client, Output output) {
      CredentialOutcome outcome = sendChange(client, "DELETE", "/revocation", null);
      output.printResult(
          outcome,
          outcome.changedCount() > 0
              ? "Restored " + clientId + "."
              : clientId + " is not revoked.");
      return ExitCodes.OK;
    }
  }

  /** {@code onelog device delete}. */
  @Command(
      name = "delete",
      description =
          "Deletes a device's password and session, and disconnects it. Only revoke stops a"
              + " certificate or token.")
  public static final class Delete extends DeviceChangeCommand {
    @Mixin private Confirmation confirmation = new Confirmation();

    @Override
    protected int runCommand(ApiClient client, Output output) {
      confirmation.confirmAction(
          "Delete the password and session of " + clientId + " and its pending commands");
      CredentialOutcome outcome = sendChange(client, "DELETE", "", null);
      output.printResult(
          outcome,
          (outcome.changedCount() > 0
                  ? "Deleted the password and session of " + clientId + "."
                  : clientId + " has no password and no session.")
              + (outcome.revokedCount() > 0 ? " It stays revoked." : ""));
      return ExitCodes.OK;
    }
  }
}
