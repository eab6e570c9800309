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
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * The retained messages that deleted streams had inherited from this catch-all shard. No backup of
 * those streams has them, so they stay here, unseen by readers, while a restore is possible.
 */
public final class InheritanceArchive {
  private static final int MESSAGES_PER_PART = 16;

  /** The time of a stream that is restored, and has an archive only for its original id. */
  private static final long NOT_DELETED = Long.MAX_VALUE;

  private record Archive(int streamId, long elapsedMillis, Map<String, Update> messagesByTopic) {}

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
      case TransferArchival archival -> beginArchival(archival).complete();
      case ArchivePart part -> addMessages(part);
      case ArchiveRestoration restoration -> {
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

  SlicedRemoval beginArchival(TransferArchival archival) {
    int originalId = findOriginalId(archival.streamId());
    Consumer<List<Update>> archiver =
        messages ->
            addMessages(
                new ArchivePart(
                    originalId, archival.streamId(), archival.elapsedMillis(), messages));
    return new SlicedRemoval(
        table.findTransferredMessages(archival.streamId()).map(List::of),
        archiver,
        () -> archiver.accept(List.of()));
  }

  /** A later message of {@code topic} supersedes the archived one, even if it is empty. */
  void removeTopic(String topic) {
    if (sizeBytes > 0) {
      archivesByOriginalId
          .values()
          .forEach(archive -> subtractMessage(archive.messagesByTopic().remove(topic)));
    }
  }

  void removeMessages(Predicate<Update> filter) {
    archivesByOriginalId.values().stream()
        .flatMap(archive -> archive.messagesByTopic().values().stream())
        .filter(filter)
        .toList()
        .forEach(update -> removeTopic(update.stored().topic()));
  }

  /** Returns changes that rebuild the archive. */
  List<ArchivePart> listChanges() {
    List<ArchivePart> parts = new ArrayList<>();
    archivesByOriginalId.forEach(
        (originalId, archive) -> {
          parts.add(
              new ArchivePart(originalId, archive.streamId(), archive.elapsedMillis(), List.of()));
          archive.messagesByTopic().values().stream()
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
    Map<String, Update> messages = previous == null ? new TreeMap<>() : previous.messagesByTopic();
    for (Update update : part.messages()) {
      sizeBytes += update.stored().sizeBytes();
      subtractMessage(messages.put(update.stored().topic(), update));
    }
    archivesByOriginalId.put(
        part.originalId(), new Archive(part.streamId(), part.elapsedMillis(), messages));
  }

  private List<Update> removeArchive(int originalId) {
    Archive archive = archivesByOriginalId.remove(originalId);
    List<Update> messages =
        archive == null ? List.of() : List.copyOf(archive.messagesByTopic().values());
    messages.forEach(this::subtractMessage);
    return messages;
  }

  private void subtractMessage(@Nullable Update removed) {
    sizeBytes -= removed == null ? 0 : removed.stored().sizeBytes();
  }
}
