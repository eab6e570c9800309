package io.onelog.cli;

import io.onelog.cli.logging.LogConfigurator;
import io.onelog.metadata.NodeRefusedException;
import io.onelog.metadata.NodeRole;
import io.onelog.server.CompilerThreads;
import io.onelog.server.StartupChecks;
import io.onelog.server.config.NodeConfig;
import io.onelog.server.config.NodeConfigReader;
import io.onelog.server.config.NodeResources;
import io.onelog.server.process.HeapPrefaulter;
import io.onelog.server.process.Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code onelog server}. */
@Command(name = "server", description = "Runs one node until it receives SIGTERM.")
final class ServerCommand implements Callable<Integer> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerCommand.class);

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node's TOML file. ONELOG_* variables override its keys.")
  private Path configFile = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeConfig config =
        NodeConfigReader.readConfig(configFile, System.getenv(), NodeResources.measureProcess());
    StartupChecks.checkHost(config);
    if (config.hasRole(NodeRole.STORAGE)) {
      CompilerThreads.lowerPriority();
    }
    LogConfigurator.configureNodeLog(config.log());
    HeapPrefaulter.startIfEnabled();
    OwnerOnlyFiles.restrictNewFiles();
    if (config.dataDirectory() != null) {
      OwnerOnlyFiles.restrictExistingFiles(config.dataDirectory());
    }
    // Picocli does not catch an Error, and the loops' threads would keep the process alive.
    Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> haltProcess(failure));
    Server server = new Server(config, ServerCommand::haltProcess);
    if (config.pidFile() != null) {
      AtomicFiles.writeString(config.pidFile(), ProcessHandle.current().pid() + "\n");
      Files.setPosixFilePermissions(config.pidFile(), PosixFilePermissions.fromString("rw-r--r--"));
    }
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopServer(server), "shutdown"));
    Thread.currentThread().join();
    return 0;
  }

  private static void stopServer(Server server) {
    server.close();
    LogConfigurator.flushLog();
  }

  /** Stops at once, with no handover, because the node's state can no longer be trusted. */
  private static void haltProcess(Throwable failure) {
    // A restart cannot cure a refusal, so it has the exit code of an invalid configuration.
    boolean isRefused = failure instanceof NodeRefusedException;
    if (isRefused) {
      LOGGER.error("{}", failure.getMessage());
    } else {
      LOGGER.error("Stopping after a fatal error", failure);
    }
    LogConfigurator.flushLog();
    Runtime.getRuntime().halt(isRefused ? ExitCode.USAGE : ExitCode.SOFTWARE);
  }
}
