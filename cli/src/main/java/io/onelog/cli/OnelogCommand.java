package io.onelog.cli;

import io.onelog.bench.BenchCommand;
import io.onelog.server.config.ConfigException;
import java.io.IOException;
import java.io.UncheckedIOException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/**
 * The entry point. Exit codes: 0 for success, 1 for a failure, 2 for invalid arguments or
 * configuration.
 */
@Command(
    name = "onelog",
    description =
        "A message broker that serves MQTT and the Kafka protocol from one replicated log.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    versionProvider = OnelogCommand.class,
    subcommands = {DemoCommand.class, LocalCommand.class, ServerCommand.class, BenchCommand.class})
public final class OnelogCommand implements CommandLine.IVersionProvider {
  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new OnelogCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionExceptionHandler(OnelogCommand::reportFailure)
            .execute(arguments));
  }

  private static int reportFailure(
      Exception failure, CommandLine command, CommandLine.ParseResult arguments) throws Exception {
    int exitCode =
        switch (failure) {
          case ConfigException _ -> CommandLine.ExitCode.USAGE;
          case IOException _, UncheckedIOException _ -> CommandLine.ExitCode.SOFTWARE;
          default -> throw failure;
        };
    // The message of a FileSystemException is only the path; its class names the cause.
    command
        .getErr()
        .println(
            "onelog: "
                + (failure instanceof java.nio.file.FileSystemException
                    ? failure
                    : failure.getMessage()));
    return exitCode;
  }

  @Override
  public String[] getVersion() {
    return new String[] {"onelog " + getClass().getPackage().getImplementationVersion()};
  }
}
