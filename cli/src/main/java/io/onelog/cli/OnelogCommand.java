package io.onelog.cli;

import static java.util.Objects.requireNonNull;

import io.onelog.bench.BenchCommand;
import io.onelog.cli.access.RuleCommand;
import io.onelog.cli.access.UserCommand;
import io.onelog.cli.admin.GroupCommand;
import io.onelog.cli.admin.HealthCommand;
import io.onelog.cli.admin.LogCommand;
import io.onelog.cli.admin.NodesCommand;
import io.onelog.cli.admin.PublishCommand;
import io.onelog.cli.admin.ShardsCommand;
import io.onelog.cli.admin.StreamCommand;
import io.onelog.cli.admin.TailCommand;
import io.onelog.cli.admin.TransactionCommand;
import io.onelog.cli.client.CommandException;
import io.onelog.cli.client.ExitCodes;
import io.onelog.cli.client.Output;
import io.onelog.cli.client.TerminalText;
import io.onelog.cli.membership.ClusterCommand;
import io.onelog.cli.membership.NodeCommand;
import io.onelog.cli.membership.RestoreClusterCommand;
import io.onelog.cli.membership.UpgradeCommand;
import io.onelog.cli.membership.VoterCommand;
import io.onelog.cli.tls.TlsCommand;
import io.onelog.metadata.NodeRefusedException;
import io.onelog.server.BuildName;
import io.onelog.server.config.ConfigException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point. {@link ExitCodes} lists its exit codes. */
@Command(
    name = "onelog",
    description =
        "A message broker that serves MQTT and the Kafka protocol from one replicated log.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    versionProvider = OnelogCommand.class)
public final class OnelogCommand implements CommandLine.IVersionProvider {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          LocalCommand.class,
          ServerCommand.class,
          HealthCommand.class,
          NodesCommand.class,
          StreamCommand.class,
          ShardsCommand.class,
          GroupCommand.class,
          TransactionCommand.class,
          DeviceCommand.class,
          PublishCommand.class,
          TailCommand.class,
          LogCommand.class,
          TlsCommand.class,
          ClusterCommand.class,
          RestoreClusterCommand.class,
          NodeCommand.class,
          VoterCommand.class,
          UpgradeCommand.class,
          UserCommand.class,
          RuleCommand.class,
          BenchCommand.class);

  public static void main(String[] arguments) {
    for (int index = 0; index < arguments.length; index++) {
      // The JVM puts U+FFFD in place of bytes that it cannot decode.
      if (arguments[index].indexOf(0xFFFD) >= 0) {
        System.err.printf(
            "onelog: argument %d is not valid %s, or contains U+FFFD%n",
            index + 1, System.getProperty("native.encoding"));
        System.exit(ExitCodes.USAGE);
      }
    }

    System.exit(
        createCommandLine(arguments)
            .setCaseInsensitiveEnumValuesAllowed(true)
            // A client id or a payload may start with @.
            .setExpandAtFiles(false)
            .setExecutionStrategy(OnelogCommand::runCommand)
            .setExecutionExceptionHandler(OnelogCommand::reportFailure)
            .execute(arguments));
  }

  /** Returns the parser of the command that {@code arguments} name, or of all commands. */
  public static CommandLine createCommandLine(String... arguments) {
    CommandLine root = new CommandLine(new OnelogCommand());
    selectSubcommands(arguments).forEach(root::addSubcommand);
    return root;
  }

  private static int runCommand(CommandLine.ParseResult arguments) {
    int exitCode = new CommandLine.RunLast().execute(arguments);
    try {
      Output.checkWrites();
    } catch (IOException e) {
      throw new CommandLine.ExecutionException(
          arguments.commandSpec().commandLine(), e.toString(), e);
    }
    return exitCode;
  }

  /** Returns only the named command if there is one, since picocli is slow to reflect on all. */
  private static List<Class<?>> selectSubcommands(String[] arguments) {
    for (Class<?> type : SUBCOMMANDS) {
      if (arguments.length > 0
          && arguments[0].equals(requireNonNull(type.getAnnotation(Command.class)).name())) {
        return List.of(type);
      }
    }
    return SUBCOMMANDS;
  }

  private static int reportFailure(
      Exception failure, CommandLine command, CommandLine.ParseResult arguments) throws Exception {
    int exitCode =
        switch (failure) {
          case CommandException e -> e.getExitCode();
          // A service manager does not retry after ExitCodes.USAGE.
          case ConfigException e when e.isRetriable() -> ExitCodes.FAILURE;
          case ConfigException _, NodeRefusedException _ -> ExitCodes.USAGE;
          case IOException _, UncheckedIOException _ -> ExitCodes.FAILURE;
          default -> throw failure;
        };
    String message =
        switch (failure) {
          // It may quote a server, and so a client's text.
          case CommandException _ -> TerminalText.escapeText(String.valueOf(failure.getMessage()));
          case NoSuchFileException e -> e.getFile() + " does not exist";
          // Its message is only the path; its class names the cause.
          case FileSystemException _ -> failure.toString();
          default -> failure.getMessage();
        };
    command.getErr().println("onelog: " + message);
    return exitCode;
  }

  @Override
  public String[] getVersion() {
    return new String[] {
      "onelog " + getClass().getPackage().getImplementationVersion(),
      "build " + BuildName.computeName()
    };
  }
}
