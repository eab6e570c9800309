package io.onelog.stream.server.retained;

import io.onelog.stream.server.retained.RetainedChange.ArchiveChange;
import io.onelog.stream.server.retained.RetainedChange.ArchiveExpiry;
import io.onelog.stream.server.retained.RetainedChange.ArchivePart;
import io.onelog.stream.server.retained.RetainedChange.ArchiveRestoration;
import io.onelog.stream.server.retained.RetainedChange.TransferArchival;
import io.onelog.stream.server.retained.RetainedChange.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/**
 * The retained messages that deleted streams had inherited from this catch-all shard. No backup of
 * those streams has them, so they stay here, unseen by readers, while a restore is possible.
 */
public final class InheritanceArchive {
  private static final int MESSAGES_PER_PART = 16;

  /** The time of a stream that is restored, and has an archive only for its original id. */
  private static final long NOT_DELETED = Long.MAX_VALUE;

  private record Archive(int streamId, long elapsedMillis, List<Update> messages) {}

  private final RetainedTable table;
  private final Map<Integer, Archive> archivesByOriginalId = new TreeMap<>();
  private long sizeBytes;

  InheritanceArchive(RetainedTable table) {
    this.table = table;
  }

  public boolean hasArchive(int originalId) {
    return archivesByOriginalId.containsKey(originalId);
  }

  public boolean hasArchiveBefore(long elapsedMillis) {
    return archivesByOriginalId.values().stream()
        .anyMatch(archive -> archive.elapsedMillis() < elapsedMillis);
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void applyChange(ArchiveChange change) {
    switch (change) {
      case TransferArchival archival ->
          addMessages(
              new ArchivePart(
                  findOriginalId(archival.streamId()),
                  archival.streamId(),
                  archival.elapsedMillis(),
                  table.listTransferredMessages(archival.streamId())));
      case ArchivePart part -> addMessages(part);
      case ArchiveRestoration restoration -> {
        // A message that was published after the deletion is newer.
        removeArchive(restoration.originalId()).stream()
            .filter(update -> !table.hasMessage(update.stored().topic()))
            .forEach(update -> table.putMessage(update.stored(), update.clientKey()));
        addMessages(
            new ArchivePart(
                restoration.originalId(), restoration.streamId(), NOT_DELETED, List.of()));
      }
      case ArchiveExpiry expiry ->
          archivesByOriginalId.entrySet().stream()
              .filter(entry -> entry.getValue().elapsedMillis() < expiry.elapsedMillis())
              .map(Map.Entry::getKey)
              .toList()
              .forEach(this::removeArchive);
    }
  }

  /** Returns changes that rebuild the archive. */
  List<ArchivePart> listChanges() {
    List<ArchivePart> parts = new ArrayList<>();
    archivesByOriginalId.forEach(
        (originalId, archive) -> {
          parts.add(
              new ArchivePart(originalId, archive.streamId(), archive.elapsedMillis(), List.of()));
          archive.messages().stream()
              .gather(Gatherers.windowFixed(MESSAGES_PER_PART))
              .map(
                  messages ->
                      new ArchivePart(
                          originalId, archive.streamId(), archive.elapsedMillis(), messages))
              .forEach(parts::add);
        });
    return parts;
  }

  private int findOriginalId(int streamId) {
    return archivesByOriginalId.entrySet().stream()
        .filter(entry -> entry.getValue().streamId() == streamId)
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(streamId);
  }

  private void addMessages(ArchivePart part) {
    Archive previous = archivesByOriginalId.get(part.originalId());
    List<Update> messages = previous == null ? new ArrayList<>() : previous.messages();
    messages.addAll(part.messages());
    sizeBytes += sumBytes(part.messages());
    archivesByOriginalId.put(
        part.originalId(), new Archive(part.streamId(), part.elapsedMillis(), messages));
  }

  private List<Update> removeArchive(int originalId) {
    Archive archive = archivesByOriginalId.remove(originalId);
    List<Update> messages = archive == null ? List.of() : archive.messages();
    sizeBytes -= sumBytes(messages);
    return messages;
  }

  private static long sumBytes(List<Update> messages) {
    return messages.stream().mapToLong(update -> update.stored().sizeBytes()).sum();
  }
}
