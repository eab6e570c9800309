package io.onelog.tiering.restore;

import io.onelog.tiering.access.StoreClient;
import io.onelog.tiering.backup.BackupObject;
import io.onelog.tiering.layout.BackupKeys;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the latest intact head of a shard. A write that the store has corrupted fails its
 * verification, but may stay the latest key. Its writer has then kept the backup before it.
 */
final class HeadSearch {
  /**
   * A head and its key. {@code cut} is null unless the key is that of a cut, which extends {@code
   * head}.
   */
  record Result(String key, BackupObject.ShardHead head, BackupObject.@Nullable CutHead cut) {
    static Result decode(String key, byte[] bytes) throws IOException {
      if (!BackupKeys.isCutKey(key)) {
        return new Result(key, BackupObject.decode(BackupObject.ShardHead.class, key, bytes), null);
      }
      BackupObject.CutHead cut = BackupObject.decode(BackupObject.CutHead.class, key, bytes);
      return new Result(key, cut.base(), cut);
    }

    long getLastIndex() {
      return cut == null ? head.log().snapshotIndex() : cut.lastIndex();
    }

    long getEndOffset() {
      return cut == null ? head.log().endOffset() : cut.endOffset();
    }

    /** Returns the keys of the entries, in their order. */
    List<String> listPartKeys() {
      List<String> keys = new ArrayList<>();
      for (int index = 0; index < head.log().partCount(); index++) {
        keys.add(BackupKeys.getParentPrefix(key) + BackupKeys.formatEntriesName(index));
      }
      for (int index = 0; cut != null && index < cut.partCount(); index++) {
        keys.add(BackupKeys.getCutPrefix(key) + BackupKeys.formatEntriesName(index));
      }
      return keys;
    }
  }

  private final StoreClient client;
  private final Deque<String> remainingKeys;
  private final Consumer<@Nullable Result> onSuccess;
  private final Consumer<IOException> onFailure;

  /**
   * {@code headKeys} ascend. {@code onSuccess} gets null if none is intact, during {@link #start}
   * if there is none.
   */
  HeadSearch(
      StoreClient client,
      List<String> headKeys,
      Consumer<@Nullable Result> onSuccess,
      Consumer<IOException> onFailure) {
    this.client = client;
    this.remainingKeys = new ArrayDeque<>(headKeys);
    this.onSuccess = onSuccess;
    this.onFailure = onFailure;
  }

  void start() {
    String key = remainingKeys.pollLast();
    if (key == null) {
      onSuccess.accept(null);
      return;
    }
    client.readObject(
        key,
        bytes -> bytes,
        bytes -> {
          if (BackupObject.isIntact(bytes)) {
            client.compute(() -> Result.decode(key, bytes), onSuccess, onFailure);
          } else {
            confirmDamage(key, bytes);
          }
        },
        onFailure);
  }

  private void confirmDamage(String key, byte[] firstBytes) {
    client.readObject(
        key,
        bytes -> Arrays.equals(bytes, firstBytes),
        isStoredDamage -> {
          if (isStoredDamage) {
            start();
          } else {
            onFailure.accept(new IOException("a read of " + key + " was corrupt"));
          }
        },
        onFailure);
  }
}
