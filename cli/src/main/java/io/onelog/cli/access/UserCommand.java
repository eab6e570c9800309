package io.onelog.cli.access;

import io.onelog.cli.client.ApiClient;
import io.onelog.cli.client.ApiCommand;
import io.onelog.cli.client.CommandException;
import io.onelog.cli.client.ExitCodes;
import io.onelog.cli.client.Output;
import io.onelog.cli.client.Secrets;
import io.onelog.cli.client.Table;
import io.onelog.security.Scram;
import io.onelog.server.api.RuleDocument;
import io.onelog.server.api.UserDocument;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code onelog user}. */
@Command(
    name = "user",
    description = "Manages the users of the Kafka, MQTT and HTTP listeners.",
    subcommands = {
      UserCommand.ListUsers.class,
      UserCommand.CreateUser.class,
      UserCommand.UpdateUser.class,
      UserCommand.SetPassword.class,
      UserCommand.DeleteUser.class
    })
public final class UserCommand {
  private static String formatUserPath(String name) {
    return ApiClient.formatPath("/v1/users/%s", name);
  }

  private static Table createTable(List<UserDocument> users) {
    Table table = new Table("NAME", "ROLES", "LOGIN", "WRITE B/S", "READ B/S");
    for (UserDocument user : users) {
      List<String> logins = new ArrayList<>();
      if (user.hasPassword()) {
        logins.add("password");
      }
      if (user.certificate()) {
        logins.add("certificate");
      }
      table.addRow(
          user.name(),
          user.roles(),
          logins,
          user.writeBytesPerSecond() == 0 ? null : user.writeBytesPerSecond(),
          user.readBytesPerSecond() == 0 ? null : user.readBytesPerSecond());
    }
    return table;
  }

  private static int saveUser(
      ApiClient client, Output output, String method, String name, UserDocument.Settings settings) {
    UserDocument user =
        client.sendRequest(method, formatUserPath(name), settings, UserDocument.class);
    output.printResult(user, createTable(List.of(user)));
    return ExitCodes.OK;
  }

  /** Where a new password comes from. */
  static final class NewPassword {
    @Option(
        names = "--new-password-file",
        paramLabel = "FILE",
        description = "The user's password, or - for standard input. The default is to prompt.")
    private @Nullable Path file;

    String readPassword(ApiClient client) throws IOException {
      client.checkPasswordTransport();
      String password = Secrets.readSecret(file, "New password", "--new-password-file");
      if (file == null
          && !password.equals(Secrets.readSecret(null, "Repeat it", "--new-password-file"))) {
        throw new CommandException(ExitCodes.USAGE, "the passwords differ");
      }
      try {
        Scram.checkPassword(password);
      } catch (IllegalArgumentException e) {
        throw new CommandException(ExitCodes.USAGE, String.valueOf(e.getMessage()));
      }
      return password;
    }
  }

  /** The settings that both creation and update take. */
  static final class UserOptions {
    @Option(
        names = "--roles",
        paramLabel = "ROLE",
        split = ",",
        description = "All roles: admin, viewer, metrics or your own. Pass '' for none.")
    private @Nullable List<String> roles;

    @Option(
        names = "--certificate",
        negatable = true,
        description = "Whether a client certificate for this user authenticates it.")
    private @Nullable Boolean certificate;

    @Option(
        names = "--write-quota",
        paramLabel = "BYTES",
        description = "Kafka bytes produced per second and node; 0 for no limit.")
    private @Nullable Long writeQuota;

    @Option(
        names = "--read-quota",
        paramLabel = "BYTES",
        description = "Kafka bytes fetched per second and node; 0 for no limit.")
    private @Nullable Long readQuota;

    UserDocument.Settings createSettings(@Nullable String password) {
      return new UserDocument.Settings(
          password,
          roles == null ? null : roles.stream().filter(role -> !role.isEmpty()).toList(),
          certificate,
          writeQuota,
          readQuota);
    }
  }

  @Command(name = "list", description = "Lists the users.")
  static final class ListUsers extends ApiCommand {
    @Override
    protected int runCommand(ApiClient client, Output output) {
      UserDocument.Listing listing = client.fetchDocument("/v1/users", UserDocument.Listing.class);
      output.printResult(listing, createTable(listing.users()));
      return ExitCodes.OK;
    }
  }

  @Command(
      name = "create",
      description = "Creates a user. With --certificate it needs no password.")
  static final class CreateUser extends ApiCommand {
    @Parameters(paramLabel = "NAME")
    private String name = "";

    @Mixin private UserOptions options = new UserOptions();
    @Mixin private NewPassword password = new NewPassword();

    @Override
    protected int runCommand(ApiClient client, Output output) throws IOException {
      boolean needsPassword = password.file != null || !Boolean.TRUE.equals(options.certificate);
      return saveUser(
          client,
          output,
          "POST",
          name,
          options.createSettings(needsPassword ? password.readPassword(client) : null));
    }
  }

  @Command(name = "update", description = "Changes the given settings of a user.")
  static final class UpdateUser extends ApiCommand {
    @Parameters(paramLabel = "NAME")
    private String name = "";

    @Option(names = "--remove-password", description = "Removes the user's password.")
    private boolean removesPassword;

    @Mixin private UserOptions options = new UserOptions();

    @Override
    protected int runCommand(ApiClient client, Output output) {
      return saveUser(
          client, output, "PUT", name, options.createSettings(removesPassword ? "" : null));
    }
  }

  @Command(name = "set-password", description = "Replaces a password, and disconnects the user.")
  static final class SetPassword extends ApiCommand {
    @Parameters(paramLabel = "NAME")
    private String name = "";

    @Mixin private NewPassword password = new NewPassword();

    @Override
    protected int runCommand(ApiClient client, Output output) throws IOException {
      return saveUser(
          client,
          output,
          "PUT",
          name,
          new UserOptions().createSettings(password.readPassword(client)));
    }
  }

  @Command(name = "delete", description = "Deletes a user and its rules, and disconnects it.")
  static final class DeleteUser extends ApiCommand {
    @Parameters(paramLabel = "NAME")
    private String name = "";

    @Override
    protected int runCommand(ApiClient client, Output output) {
      output.printResult(
          client.sendRequest("DELETE", formatUserPath(name), null, RuleDocument.Version.class),
          "Deleted user " + name);
      return ExitCodes.OK;
    }
  }
}
