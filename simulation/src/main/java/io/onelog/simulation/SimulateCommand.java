package io.onelog.simulation;

import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command behind {@code scripts/simulate}. Its exit code is 1 if a seed failed. */
@Command(
    name = "simulate",
    description = "Runs the seeded cluster simulator.",
    footer = "'simulate sum FILE...' adds up the outputs of several runs.",
    subcommands = CommandLine.HelpCommand.class)
public final class SimulateCommand {
  private static final String LOG_PROPERTY_PREFIX = "org.slf4j.simpleLogger.";
  private static final String FOCUSED_DESCRIPTION = "a seed selects one of the focused scenarios";

  private SimulateCommand() {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
  }

  @Command(name = "replay", description = "Runs one seed and prints its log.")
  int replaySeed(
      @Parameters(paramLabel = "SEED") long seed,
      @Option(
              names = "--log-level",
              paramLabel = "LEVEL",
              defaultValue = "info",
              description = "info: faults and nodes; debug: the history; trace: Kafka requests")
          String logLevel,
      @Option(names = "--focused", description = FOCUSED_DESCRIPTION) boolean isFocused) {
    configureLogging(logLevel);
    SeedResult result = selectScenario(isFocused).apply(seed);
    if (result.failure() == null) {
      System.out.println(
          "Seed " + seed + " passed with digest " + Long.toHexString(result.digest()));
      return 0;
    }
    LoggerFactory.getLogger(SimulateCommand.class)
        .error(result.describeFailure(), result.failure());
    return 1;
  }

  @Command(
      name = "run",
      description = "Runs a range of seeds, and prints the failures and the coverage.")
  int runSeeds(
      @Parameters(paramLabel = "FIRST_SEED") long firstSeed,
      @Parameters(paramLabel = "SEED_COUNT") long seedCount,
      @Option(names = "--threads", paramLabel = "N", description = "default: one per processor")
          @Nullable Integer threadCount,
      @Option(
              names = "--max-failures",
              paramLabel = "N",
              defaultValue = "100",
              description = "stops after this many; default: ${DEFAULT-VALUE}")
          int maxFailures,
      @Option(names = "--focused", description = FOCUSED_DESCRIPTION) boolean isFocused) {
    configureLogging("off");
    SeedRunner runner = new SeedRunner(maxFailures, System.out::println);
    runner.runSeeds(
        selectScenario(isFocused),
        firstSeed,
        seedCount,
        threadCount != null ? threadCount : Runtime.getRuntime().availableProcessors());
    runner.printCoverage(System.out);
    return runner.getFailures().isEmpty() ? 0 : 1;
  }

  private static LongFunction<SeedResult> selectScenario(boolean isFocused) {
    return isFocused ? SeedResult::runFocusedSeed : SeedResult::runSeed;
  }

  /** Must run before the first logger is created. */
  private static void configureLogging(String level) {
    System.setProperty(LOG_PROPERTY_PREFIX + "defaultLogLevel", level);
    System.setProperty(LOG_PROPERTY_PREFIX + "logFile", "System.out");
    System.setProperty(LOG_PROPERTY_PREFIX + "showShortLogName", "true");
  }
}
