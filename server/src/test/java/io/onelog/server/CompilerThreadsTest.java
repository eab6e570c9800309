package io.onelog.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class CompilerThreadsTest {
  private static final int MAX_NICE_VALUE = 19;

  /** Among the fields of a stat file that follow the thread's name. */
  private static final int NICE_FIELD_INDEX = 16;

  @Test
  void shouldLowerPriorityOfMatchingThreadOnly() throws Exception {
    int initialNiceValue = readNiceValue();
    FutureTask<Integer> task =
        new FutureTask<>(
            () -> {
              CompilerThreads.lowerPriority("background");
              return readNiceValue();
            });

    Thread.ofPlatform().name("background-1").start(task);

    assertThat(task.get()).isEqualTo(Math.min(MAX_NICE_VALUE, initialNiceValue + 10));
    assertThat(readNiceValue()).isEqualTo(initialNiceValue);
  }

  private static int readNiceValue() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    return Integer.parseInt(fields[NICE_FIELD_INDEX]);
  }
}
