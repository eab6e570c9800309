package io.onelog.systemtests.tiering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.core.object.ObjectStore;
import io.onelog.systemtests.cluster.BlockingObjectStore;
import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.systemtests.cluster.MinioServer;
import io.onelog.tiering.store.StoreLocation;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The S3 adapter and the directory adapter keep the same contract. */
class StoreAdaptersIT {
  @TempDir Path directory;

  @Test
  void shouldKeepContractOnS3() throws IOException {
    try (MinioServer server = new MinioServer(directory.resolve("minio"))) {
      verifyContract(server.openStore());
      server.kill();
      assertThatThrownBy(() -> server.openStore().getObject("absent", 0, 1))
          .cause()
          .isInstanceOf(IOException.class)
          .isNotInstanceOf(NoSuchFileException.class);
    }
  }

  @Test
  void shouldKeepContractInDirectory() {
    verifyContract(openDirectory(directory));
    assertThat(directory.resolve("b")).doesNotExist();
  }

  @Test
  void shouldNotCreateDirectoryThatMayBeUnmounted() {
    BlockingObjectStore store = openDirectory(directory.resolve("absent"));

    assertThatThrownBy(() -> store.putObject("a/1")).hasCauseInstanceOf(IOException.class);
    assertThatThrownBy(() -> store.listKeys("a/")).hasCauseInstanceOf(IOException.class);
    assertThat(directory).isEmptyDirectory();
  }

  private static BlockingObjectStore openDirectory(Path path) {
    return new BlockingObjectStore(
        new StoreLocation(path.toUri(), null, null).openStore(4, LocalCluster.TIMEOUT));
  }

  private static void verifyContract(BlockingObjectStore store) {
    byte[] large = new byte[3 << 20];
    new Random(1).nextBytes(large);
    store.putObject(
        "a/1",
        Arrays.copyOf(large, 1000),
        new byte[0],
        Arrays.copyOfRange(large, 1000, large.length));
    assertThat(store.getObject("a/1", 0, ObjectStore.TO_END)).isEqualTo(large);
    assertThat(store.getObject("a/1", 990, 20)).isEqualTo(Arrays.copyOfRange(large, 990, 1010));
    assertThat(store.getObject("a/1", large.length - 3, 20)).hasSize(3);
    assertThat(store.getObject("a/1", large.length - 3, ObjectStore.TO_END)).hasSize(3);
    assertThat(store.getObject("a/1", large.length + 3, 20)).isEmpty();
    assertThatThrownBy(() -> store.getObject("a/2", 0, 1))
        .hasCauseInstanceOf(NoSuchFileException.class);

    store.putObjectIfAbsent("a/10", new byte[] {1});
    assertThatThrownBy(() -> store.putObjectIfAbsent("a/10", new byte[] {2}))
        .hasCauseInstanceOf(FileAlreadyExistsException.class);
    assertThat(store.getObject("a/10", 0, ObjectStore.TO_END)).containsExactly(1);
    store.putObject("a/10");
    assertThat(store.getObject("a/10", 0, ObjectStore.TO_END)).isEmpty();

    List.of("b/1-x/0/2", "b/1-x/0/1", "b/1-x/1/1", "b/10-y/0/1", "b/2-z/0/1")
        .forEach(store::putObject);
    assertThat(store.listKeys("a/")).containsExactly("a/1", "a/10");
    assertThat(store.listKeys("b/", "", 3)).containsExactly("b/1-x/0/1", "b/1-x/0/2", "b/1-x/1/1");
    assertThat(store.listKeys("b/", "b/1-x/0/1", 1)).containsExactly("b/1-x/0/2");
    assertThat(store.listKeys("b/", "b/1-x/~", 9)).containsExactly("b/10-y/0/1", "b/2-z/0/1");
    assertThat(store.listKeys("c/")).isEmpty();

    store.deleteObjects("a/1", "a/absent");
    store.deleteObjects(store.listKeys("b/").toArray(String[]::new));
    assertThat(store.listKeys("")).containsExactly("a/10");
  }
}
