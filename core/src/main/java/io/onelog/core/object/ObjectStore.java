package io.onelog.core.object;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * A store of objects that are written whole, such as an S3 bucket. Thread-safe.
 *
 * <p>Each call passes exactly one callback to {@code executor}, within the store's own timeout and
 * never during the call. A failed write may have taken effect, or may yet do so. Calls are not
 * ordered, and their queue is bounded only by the callers. Keys are ASCII, with {@code /} between
 * their parts, and relative to the configured prefix.
 */
public interface ObjectStore {
  /** The {@code length} that reads up to the end of an object. */
  int TO_END = -1;

  /** The greatest number of keys in one listing or deletion. */
  int MAX_KEY_COUNT = 1000;

  /** Stores the concatenation of {@code parts}, which must not change afterwards. */
  void putObject(
      String key,
      List<byte[]> parts,
      Executor executor,
      Runnable onSuccess,
      Consumer<IOException> onFailure);

  /** As {@link #putObject}, but fails with {@link FileAlreadyExistsException} if the key exists. */
  void putObjectIfAbsent(
      String key,
      byte[] contents,
      Executor executor,
      Runnable onSuccess,
      Consumer<IOException> onFailure);

  /**
   * Reads {@code length} bytes from {@code position}, or fewer if the object ends first. It fails
   * with {@link NoSuchFileException} if the key does not exist. The bytes may be corrupt.
   */
  void getObject(
      String key,
      long position,
      int length,
      Executor executor,
      Consumer<byte[]> onSuccess,
      Consumer<IOException> onFailure);

  /**
   * Lists, in ascending order, the first {@code maxKeyCount} keys that start with {@code prefix}
   * and are greater than {@code afterKey}.
   */
  void listKeys(
      String prefix,
      String afterKey,
      int maxKeyCount,
      Executor executor,
      Consumer<List<String>> onSuccess,
      Consumer<IOException> onFailure);

  /** Deletes the objects that exist among {@code keys}. */
  void deleteObjects(
      List<String> keys, Executor executor, Runnable onSuccess, Consumer<IOException> onFailure);
}
