package io.onelog.metadata.identity;

import io.onelog.core.disk.DiskFile;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.disk.IoExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Declaration}s in a node's data directory, and the nodes without which it may start.
 */
final class Declarations {
  private static final Logger LOG = LoggerFactory.getLogger(Declarations.class);
  private static final String WAIVER_PREFIX = "declared-start-without-";

  private final FileSystem fileSystem;
  private final IoExecutor executor;

  /** The names in the directory when it was last listed. */
  private List<String> fileNames;

  private boolean isUpdating;

  /** Lists the directory, which blocks. */
  Declarations(FileSystem fileSystem, IoExecutor executor) {
    this.fileSystem = fileSystem;
    this.executor = executor;
    try {
      fileNames = fileSystem.list("");
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot list the data directory", failure);
    }
  }

  static void createFile(FileSystem fileSystem, String name) throws IOException {
    try (DiskFile file = fileSystem.open(name, false)) {
      file.sync();
    }
    fileSystem.syncDirectory("");
  }

  boolean contains(Declaration declaration) {
    return fileNames.contains(declaration.getFileName());
  }

  /**
   * Returns the absent nodes that an operator has declared to hold nothing that this directory
   * lacks.
   */
  List<Integer> listWaivedNodeIds() {
    return fileNames.stream()
        .filter(name -> name.startsWith(WAIVER_PREFIX))
        .map(name -> name.substring(WAIVER_PREFIX.length()))
        .filter(suffix -> suffix.matches("\\d{1,10}"))
        .map(suffix -> (int) Long.parseLong(suffix))
        .toList();
  }

  /** Lists the directory again, because {@code onelog cluster init} may follow the node's start. */
  void reloadFiles() {
    updateFiles(List.of(), List.of());
  }

  void addWaivers(List<Integer> nodeIds) {
    if (!listWaivedNodeIds().containsAll(nodeIds)) {
      updateFiles(nodeIds.stream().map(id -> WAIVER_PREFIX + id).toList(), List.of());
    }
  }

  /**
   * Deletes what no longer applies to a verified directory: each {@link Declaration}, the waivers
   * that a restore has brought back, and those of the nodes that satisfy {@code hasReturned}.
   */
  void deleteObsoleteFiles(IntPredicate hasReturned) {
    List<String> names =
        Stream.concat(
                listWaivedNodeIds().stream()
                    .filter(id -> contains(Declaration.RESTORED) || hasReturned.test(id))
                    .map(id -> WAIVER_PREFIX + id),
                Stream.of(Declaration.values())
                    .filter(this::contains)
                    .map(Declaration::getFileName))
            .toList();
    if (!names.isEmpty()) {
      updateFiles(List.of(), names);
    }
  }

  /** Does nothing during another update, so callers repeat. */
  private void updateFiles(List<String> addedNames, List<String> deletedNames) {
    if (isUpdating) {
      return;
    }
    isUpdating = true;
    executor.submit(
        () -> {
          for (String name : addedNames) {
            createFile(fileSystem, name);
          }
          for (String name : deletedNames) {
            fileSystem.delete(name);
            fileSystem.syncDirectory("");
          }
          return fileSystem.list("");
        },
        names -> {
          isUpdating = false;
          fileNames = names;
        },
        failure -> {
          isUpdating = false;
          LOG.warn(
              "Cannot create {} or delete {}: {}", addedNames, deletedNames, failure.toString());
        });
  }
}
