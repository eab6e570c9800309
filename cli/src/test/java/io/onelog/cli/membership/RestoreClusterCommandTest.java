package io.onelog.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.server.process.BackupDownload;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RestoreClusterCommandTest {
  @Test
  void shouldOfferNewerBackupsAlthoughOneShardHasNone() {
    assertThat(describeBackups(Map.of("down/0", 0L, "orders/0", 600_000L)).orElseThrow())
        .contains("1 of 2 shards", "00:10:00Z", "the others are down/0", "--latest");
    assertThat(describeBackups(Map.of("down/0", 0L, "orders/0", 120_000L))).isEmpty();
  }

  private static Optional<String> describeBackups(Map<String, Long> timesMillis) {
    return RestoreClusterCommand.describeNewerBackups(
        new BackupDownload.Result("c", Instant.EPOCH, true, timesMillis, 0, 3, 2, List.of()));
  }
}
