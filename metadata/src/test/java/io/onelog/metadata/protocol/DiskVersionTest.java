package io.onelog.metadata.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiskVersionTest {
  private static final DiskVersion FIRST = new DiskVersion(1, 10, List.of());

  @Test
  void shouldFindNoConflictWithinOneHistoryThatOutgrowsTheRunList() {
    List<DiskVersion> history = new ArrayList<>(List.of(FIRST));
    for (int runId = 0; runId < 40; runId++) {
      history.add(runFrom(history.getLast(), runId));
      history.add(history.getLast().withoutOldRuns());
    }

    assertThat(history).allMatch(version -> history.stream().noneMatch(version::conflictsWith));
  }

  @Test
  void shouldFindConflictWithCopyOfRunningOrStoppedNode() {
    DiskVersion restored = runFrom(runFrom(FIRST, 1), 2);

    assertThat(List.of(new DiskVersion(1, 11, List.of()), runFrom(FIRST, 3)))
        .allMatch(
            abandoned -> abandoned.conflictsWith(restored) && restored.conflictsWith(abandoned));
  }

  @Test
  void shouldFindNoConflictWithReplacedDisk() {
    assertThat(runFrom(FIRST, 1).conflictsWith(new DiskVersion(2, 1000, List.of()))).isFalse();
  }

  private static DiskVersion runFrom(DiskVersion base, int runId) {
    DiskVersion started = base.withRun(runId, base.generation(), false);
    return new DiskVersion(base.voterId(), base.generation() + 5, started.runs());
  }
}
