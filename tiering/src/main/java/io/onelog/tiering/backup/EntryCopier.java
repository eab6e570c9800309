package io.onelog.tiering.backup;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.replication.remote.UploadableLog;
import io.onelog.storage.Entry;
import io.onelog.tiering.access.StoreClient;
import io.onelog.tiering.layout.BackupKeys;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes the objects under one prefix of a backup, one at a time. */
public final class EntryCopier {
  /** A part costs several requests in sequence, so short reads of the log share one. */
  private static final int MIN_PART_BYTES = 16 << 10;

  private final ByteArrayOutputStream openPart = new ByteArrayOutputStream();
  private final StoreClient client;
  private final UploadableLog log;
  private final String prefix;
  private final Runnable onUnreadable;
  private final Consumer<IOException> onFailure;
  private long startOffset;
  private int partCount;

  /** {@code onUnreadable} runs if the disk cannot supply an entry, or the leadership has ended. */
  EntryCopier(
      StoreClient client,
      UploadableLog log,
      String prefix,
      Runnable onUnreadable,
      Consumer<IOException> onFailure) {
    this.client = client;
    this.log = log;
    this.prefix = prefix;
    this.onUnreadable = onUnreadable;
    this.onFailure = onFailure;
  }

  public int getPartCount() {
    return partCount;
  }

  /** Returns the base offset of the first copied entry. */
  long getStartOffset() {
    return startOffset;
  }

  /** Writes the entries from {@code index} to {@code lastIndex}, as numbered parts. */
  public void copyEntries(long index, long lastIndex, Runnable onCopied) {
    if (!log.isLeader()) {
      onUnreadable.run();
    } else if (index <= lastIndex) {
      log.readEntries(index, entries -> writeEntries(entries, lastIndex, onCopied));
    } else {
      onCopied.run();
    }
  }

  void writeEntries(@Nullable ByteBuffer entries, long lastIndex, Runnable onCopied) {
    if (entries == null) {
      onUnreadable.run();
      return;
    }
    Entry entry = new Entry().wrap(entries, entries.position());
    if (partCount == 0 && openPart.size() == 0) {
      startOffset = entry.getBaseOffset();
    }
    int length = entry.getLength();
    while (length < entries.remaining() && entry.getIndex() < lastIndex) {
      length += entry.wrap(entries, entries.position() + length).getLength();
    }
    byte[] bytes = new byte[length];
    entries.get(entries.position(), bytes);
    long nextIndex = entry.getIndex() + 1;
    if (openPart.size() > 0 || length < MIN_PART_BYTES) {
      openPart.writeBytes(bytes);
      if (openPart.size() < MIN_PART_BYTES && nextIndex <= lastIndex) {
        copyEntries(nextIndex, lastIndex, onCopied);
        return;
      }
      bytes = openPart.toByteArray();
      openPart.reset();
    }
    writePart(
        prefix + BackupKeys.formatEntriesName(partCount++),
        bytes,
        () -> copyEntries(nextIndex, lastIndex, onCopied));
  }

  void writePart(String key, byte[] bytes, Runnable onVerified) {
    ClusterVersion version = client.getActiveVersion();
    putObject(key, () -> BackupObject.createPart(bytes, version).encode(version), onVerified);
  }

  public void writeObject(String key, BackupObject object, Runnable onVerified) {
    ClusterVersion version = client.getActiveVersion();
    putObject(key, () -> object.encode(version), onVerified);
  }

  private void putObject(String key, Supplier<byte[]> encoder, Runnable onVerified) {
    client.compute(
        encoder::get,
        bytes -> client.putVerifiedObject(key, List.of(bytes), onVerified, onFailure),
        onFailure);
  }
}
