package io.onelog.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.onelog.core.os.NativeFunction;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the optimizing JIT compiler yield to the loops. A new kind of input invalidates about a
 * hundred hot methods, and compiling them again takes two cores for seconds. The first-tier
 * compiler, which ends their interpretation, keeps its priority. See journal/47-flood-pacing.md.
 */
public final class CompilerThreads {
  private static final Logger LOG = LoggerFactory.getLogger(CompilerThreads.class);

  /** With a thread id, Linux applies the call to that thread alone. */
  private static final int PRIO_PROCESS = 0;

  /** Leaves a compiler thread a tenth of a core that it shares with a busy loop. */
  private static final int NICE_INCREMENT = 10;

  private static final NativeFunction GET_PRIORITY =
      new NativeFunction("getpriority", List.of(JAVA_INT, JAVA_INT));
  private static final NativeFunction SET_PRIORITY =
      new NativeFunction("setpriority", List.of(JAVA_INT, JAVA_INT, JAVA_INT));

  private CompilerThreads() {}

  /** Affects the existing threads; the launcher's options make the JVM start no further ones. */
  public static void lowerPriority() {
    lowerPriority("C2 Compiler");
  }

  static void lowerPriority(String threadNamePrefix) {
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path task : tasks) {
        if (readThreadName(task).startsWith(threadNamePrefix)) {
          int threadId = Integer.parseInt(task.toFile().getName());
          int niceValue = GET_PRIORITY.call(PRIO_PROCESS, threadId) + NICE_INCREMENT;
          if (SET_PRIORITY.call(PRIO_PROCESS, threadId, niceValue) != 0) {
            throw new IOException("setpriority failed for threadId=" + threadId);
          }
        }
      }
    } catch (IOException e) {
      LOG.info("The compiler threads keep their priority: {}", e.toString());
    }
  }

  /** Returns an empty name for a thread that has exited. */
  private static String readThreadName(Path task) {
    try {
      return Files.readString(task.resolve("comm"));
    } catch (IOException _) {
      return "";
    }
  }
}
