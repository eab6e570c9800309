package io.onelog.tiering.access;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.disk.IoExecutor;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.object.ObjectStore;
import io.onelog.tiering.layout.BackupKeys;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The requests of one loop, with the checks that each needs. */
public final class StoreClient {
  /** Checks and decodes an object. */
  @FunctionalInterface
  public interface Decoder<T> {
    T decode(byte[] bytes) throws IOException;
  }

  private final EventLoop loop;
  private final ObjectStore store;
  private final StoreMonitor monitor;
  private final IoExecutor worker;
  private final VersionGate versionGate;
  private final Counter writtenBytes;
  private final Counter backupBytes;
  private final Counter deletedObjects;

  /** {@code worker} computes checksums. */
  public StoreClient(
      Environment environment, ObjectStore store, StoreMonitor monitor, IoExecutor worker) {
    this.loop = environment.loop();
    this.store = store;
    this.monitor = monitor;
    this.worker = worker;
    versionGate = environment.getVersionGate();
    writtenBytes = environment.metrics().counter("onelog.tiering.written.bytes");
    backupBytes = environment.metrics().counter("onelog.tiering.backup.bytes");
    deletedObjects = environment.metrics().counter("onelog.tiering.deleted.objects");
  }

  public StoreMonitor getMonitor() {
    return monitor;
  }

  public ClusterVersion getActiveVersion() {
    return versionGate.getActiveVersion();
  }

  /** Runs {@code task} away from the loop. */
  public <T> void compute(
      IoExecutor.Task<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    worker.submit(task, loop::execute, onSuccess, onFailure);
  }

  /**
   * Writes an object if the cluster still owns the store, and succeeds once that store has returned
   * the same bytes. The monitor's last check may precede a fence by seconds.
   */
  public void putVerifiedObject(
      String key, List<byte[]> parts, Runnable onVerified, Consumer<IOException> onFailure) {
    compute(
        () -> Fingerprint.compute(parts),
        expected ->
            monitor.confirmOwnership(
                loop::execute,
                () ->
                    store.putObject(
                        key,
                        parts,
                        loop::execute,
                        () -> verifyObject(key, expected, onVerified, onFailure),
                        onFailure),
                onFailure),
        onFailure);
  }

  private void verifyObject(
      String key, Fingerprint expected, Runnable onVerified, Consumer<IOException> onFailure) {
    Consumer<Fingerprint> comparison =
        actual -> {
          if (actual.equals(expected)) {
            (BackupKeys.isBackupKey(key) ? backupBytes : writtenBytes)
                .increment((double) expected.sizeBytes());
            monitor.confirmOwnership(loop::execute, onVerified, onFailure);
          } else {
            onFailure.accept(
                new IOException(
                    "key=%s reads back as %s, expected %s".formatted(key, actual, expected)));
          }
        };
    store.getObject(
        key,
        0,
        ObjectStore.TO_END,
        loop::execute,
        bytes -> compute(() -> Fingerprint.compute(List.of(bytes)), comparison, onFailure),
        onFailure);
  }

  /** Lists up to {@link ObjectStore#MAX_KEY_COUNT} keys. */
  public void listKeys(
      String prefix,
      String afterKey,
      Consumer<List<String>> onSuccess,
      Consumer<IOException> onFailure) {
    store.listKeys(
        prefix, afterKey, ObjectStore.MAX_KEY_COUNT, loop::execute, onSuccess, onFailure);
  }

  /** Lists every key under {@code prefix}. */
  public void listAllKeys(
      String prefix, Consumer<List<String>> onSuccess, Consumer<IOException> onFailure) {
    listRemainingKeys(prefix, new ArrayList<>(), onSuccess, onFailure);
  }

  private void listRemainingKeys(
      String prefix,
      List<String> keys,
      Consumer<List<String>> onSuccess,
      Consumer<IOException> onFailure) {
    listKeys(
        prefix,
        keys.isEmpty() ? "" : keys.getLast(),
        page -> {
          keys.addAll(page);
          if (page.size() < ObjectStore.MAX_KEY_COUNT) {
            onSuccess.accept(keys);
          } else {
            listRemainingKeys(prefix, keys, onSuccess, onFailure);
          }
        },
        onFailure);
  }

  /** Reads a whole object, and decodes it away from the loop. */
  public <T> void readObject(
      String key, Decoder<T> decoder, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    store.getObject(
        key,
        0,
        ObjectStore.TO_END,
        loop::execute,
        bytes -> compute(() -> decoder.decode(bytes), onSuccess, onFailure),
        onFailure);
  }

  /** Gives {@code onSuccess} the first key that {@link #listKeys} would list, or null. */
  public void listFirstKey(
      String prefix,
      String afterKey,
      Consumer<@Nullable String> onSuccess,
      Consumer<IOException> onFailure) {
    store.listKeys(
        prefix,
        afterKey,
        1,
        loop::execute,
        keys -> onSuccess.accept(keys.isEmpty() ? null : keys.getFirst()),
        onFailure);
  }

  /** Deletes {@code keys} if this node still may. Without keys, it succeeds during the call. */
  public void deleteObjects(
      List<String> keys, Runnable onSuccess, Consumer<IOException> onFailure) {
    if (keys.isEmpty()) {
      onSuccess.run();
    } else if (!monitor.mayDelete()) {
      onFailure.accept(new IOException("the last check of the store forbids deletions"));
    } else {
      Runnable onDeleted =
          () -> {
            deletedObjects.increment(keys.size());
            onSuccess.run();
          };
      monitor.confirmOwnership(
          loop::execute,
          () -> store.deleteObjects(keys, loop::execute, onDeleted, onFailure),
          onFailure);
    }
  }

  /**
   * Deletes the keys under {@code prefix} that pass {@code filter}, or none while this node may
   * not.
   */
  public void deleteSelectedObjects(
      String prefix,
      Predicate<String> filter,
      Runnable onSuccess,
      Consumer<IOException> onFailure) {
    deleteSelectedObjects(prefix, "", filter, onSuccess, onFailure);
  }

  private void deleteSelectedObjects(
      String prefix,
      String afterKey,
      Predicate<String> filter,
      Runnable onSuccess,
      Consumer<IOException> onFailure) {
    listKeys(
        prefix,
        afterKey,
        page ->
            deleteObjects(
                monitor.mayDelete() ? page.stream().filter(filter).toList() : List.of(),
                page.size() < ObjectStore.MAX_KEY_COUNT
                    ? onSuccess
                    : () ->
                        deleteSelectedObjects(prefix, page.getLast(), filter, onSuccess, onFailure),
                onFailure),
        onFailure);
  }

  private record Fingerprint(long sizeBytes, long checksum) {
    static Fingerprint compute(List<byte[]> parts) {
      CRC32C checksum = new CRC32C();
      parts.forEach(checksum::update);
      return new Fingerprint(
          parts.stream().mapToLong(part -> part.length).sum(), checksum.getValue());
    }
  }
}
