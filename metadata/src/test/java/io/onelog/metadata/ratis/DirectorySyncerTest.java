package io.onelog.metadata.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectorySyncerTest {
  /** Ratis interrupts a vote request at the election timeout, which a slow sync exceeds. */
  @Test
  void shouldCompleteSyncOnInterruptedThread(@TempDir Path directory) throws IOException {
    Thread.currentThread().interrupt();
    try {
      new DirectorySyncer(directory).syncChanges();
    } finally {
      assertThat(Thread.interrupted()).isTrue();
    }
  }
}
