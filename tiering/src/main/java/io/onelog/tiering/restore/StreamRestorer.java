package io.onelog.tiering.restore;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.OffsetGap;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.tiering.access.StoreClient;
import io.onelog.tiering.backup.BackupObject;
import io.onelog.tiering.layout.BackupKeys;
import io.onelog.tiering.layout.ShardDirectory;
import io.onelog.tiering.layout.StoreKeys;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last backups of a deleted stream, and has the controller restore it. It runs on the
 * main loop.
 */
public final class StreamRestorer {
  private static final int MAX_CONCURRENT_READS = 32;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Leaves most of the API's timeout for the restore itself. */
  private static final int MAX_POLL_COUNT = 40;

  /**
   * The outcome of a restore.
   *
   * @param timeMillis the shards with a backup have everything that was committed at this time
   * @param emptyShardIndexes the shards that had no backup
   */
  public record Outcome(CommandResult result, long timeMillis, List<Integer> emptyShardIndexes) {}

  private final EventLoop loop;
  private final StoreClient client;
  private final MetadataClient metadata;
  private final Duration retention;
  private final boolean isReadOnly;

  /** {@code retention} should end before the objects of a deleted stream are collected. */
  public StreamRestorer(
      EventLoop loop,
      StoreClient client,
      MetadataClient metadata,
      Duration retention,
      boolean isReadOnly) {
    this.loop = loop;
    this.client = client;
    this.metadata = metadata;
    this.retention = retention;
    this.isReadOnly = isReadOnly;
  }

  /**
   * {@code streamId} selects one of several deleted streams called {@code name}, unless it is
   * negative.
   */
  public void restoreStream(String name, int streamId, Consumer<Outcome> callback) {
    Request request = new Request(name, streamId, callback);
    metadata.submit(
        new Command.Barrier(),
        result -> {
          if (!result.isOk()) {
            request.fail(CommandResult.Status.OVERLOADED, "the controller did not answer");
          } else if (metadata.getMetadata().getStreamByName(name) != null) {
            request.fail(
                CommandResult.Status.ALREADY_EXISTS, "stream '" + name + "' already exists");
          } else if (!isReadOnly && !client.getMonitor().mayDelete()) {
            request.fail(
                CommandResult.Status.OVERLOADED,
                "the object store is unusable; see `onelog health`");
          } else {
            request.awaitLastBackups(MAX_POLL_COUNT);
          }
        });
  }

  private final class Request {
    private final String name;
    private final int streamId;
    private final Consumer<Outcome> callback;
    private final Map<UUID, StreamBackups> candidates = new TreeMap<>();
    private final Deque<Map.Entry<ShardDirectory, List<String>>> unreadHeads = new ArrayDeque<>();
    private int readCount;
    private boolean isEnded;

    Request(String name, int streamId, Consumer<Outcome> callback) {
      this.name = name;
      this.streamId = streamId;
      this.callback = callback;
    }

    /** The shards of a stream that has just been deleted still write to its directory. */
    void awaitLastBackups(int remainingPollCount) {
      if (metadata.getMetadata().getSealedStreams().stream()
          .filter(stream -> stream.name().equals(name) && (streamId < 0 || stream.id() == streamId))
          .noneMatch(StreamInfo::awaitsLastBackups)) {
        client.listAllKeys(BackupKeys.SHARDS_PREFIX, this::readHeads, this::failRequest);
      } else if (remainingPollCount > 0) {
        loop.schedule(POLL_INTERVAL, () -> awaitLastBackups(remainingPollCount - 1));
      } else {
        fail(
            CommandResult.Status.OVERLOADED,
            "the deleted stream '" + name + "' is still writing its last backups; retry later");
      }
    }

    void readHeads(List<String> keys) {
      Map<ShardDirectory, List<String>> headKeys = new LinkedHashMap<>();
      for (String key : keys) {
        ShardDirectory directory =
            BackupKeys.isHeadKey(key) ? BackupKeys.parseDirectory(key) : null;
        if (directory != null
            && !StreamKind.fromStreamId(directory.shardId().streamId()).isInternal()
            && metadata.getMetadata().getStreamByUuid(directory.streamUuid()) == null) {
          headKeys.computeIfAbsent(directory, _ -> new ArrayList<>()).add(key);
        }
      }
      unreadHeads.addAll(headKeys.entrySet());
      continueReads();
    }

    private void continueReads() {
      while (!isEnded && readCount < MAX_CONCURRENT_READS && !unreadHeads.isEmpty()) {
        Map.Entry<ShardDirectory, List<String>> next = unreadHeads.remove();
        readCount++;
        new HeadSearch(
                client,
                next.getValue(),
                result -> addHead(next.getKey(), result),
                this::failRequest)
            .start();
      }
      if (!isEnded && readCount == 0) {
        client.listAllKeys(StoreKeys.DELETIONS_PREFIX, this::selectCandidate, this::failRequest);
      }
    }

    private void addHead(ShardDirectory directory, HeadSearch.@Nullable Result result) {
      if (result != null && result.head().stream().name().equals(name)) {
        candidates
            .computeIfAbsent(directory.streamUuid(), _ -> new StreamBackups())
            .addHead(directory, result);
      }
      readCount--;
      continueReads();
    }

    private void selectCandidate(List<String> markerKeys) {
      List<StreamBackups> selected =
          candidates.values().stream()
              .filter(
                  candidate -> streamId < 0 || candidate.getLatestHead().stream().id() == streamId)
              .filter(candidate -> !isExpired(candidate, listMarkers(candidate, markerKeys)))
              .toList();
      if (selected.isEmpty()) {
        fail(
            CommandResult.Status.NOT_FOUND,
            "the object store has no backup of a deleted stream '"
                + name
                + "'"
                + (streamId < 0 ? "" : " with id " + streamId));
      } else if (selected.size() > 1) {
        fail(
            CommandResult.Status.CONFLICT,
            "several deleted streams were called '%s'; select one by its id: %s"
                .formatted(
                    name,
                    selected.stream()
                        .map(StreamBackups::describe)
                        .collect(Collectors.joining(", "))));
      } else {
        // Without its marker, the stream is kept for a whole retention again.
        client.deleteObjects(
            isReadOnly ? List.of() : listMarkers(selected.getFirst(), markerKeys),
            () -> submitUnlessCollected(selected.getFirst()),
            this::failRequest);
      }
    }

    /**
     * No collection begins without the marker. One that has begun has a claim, or has already
     * deleted the heads.
     */
    private void submitUnlessCollected(StreamBackups candidate) {
      client.listAllKeys(
          StoreKeys.DELETIONS_PREFIX + candidate.getDirectory(),
          markerKeys ->
              client.listAllKeys(
                  BackupKeys.SHARDS_PREFIX + candidate.getDirectory(),
                  keys -> {
                    if (markerKeys.stream().noneMatch(StoreKeys::isClaimKey)
                        && keys.stream().anyMatch(BackupKeys::isHeadKey)) {
                      submitCommand(candidate);
                    } else {
                      fail(
                          CommandResult.Status.NOT_FOUND,
                          "the backups of the deleted stream '" + name + "' have expired");
                    }
                  },
                  this::failRequest),
          this::failRequest);
    }

    private static List<String> listMarkers(StreamBackups candidate, List<String> markerKeys) {
      return markerKeys.stream()
          .filter(key -> key.startsWith(StoreKeys.DELETIONS_PREFIX + candidate.getDirectory()))
          .toList();
    }

    private boolean isExpired(StreamBackups candidate, List<String> markerKeys) {
      long expiredMillis =
          loop.getClock().getRetentionReference().subtractAge(retention.toMillis());
      String oldestKeptKey = StoreKeys.formatDeletionKey(candidate.getDirectory(), expiredMillis);
      return markerKeys.stream().anyMatch(StoreKeys::isClaimKey)
          || (!markerKeys.isEmpty() && markerKeys.getLast().compareTo(oldestKeptKey) < 0);
    }

    private void submitCommand(StreamBackups candidate) {
      BackupObject.ShardHead latest = candidate.getLatestHead();
      Map<Integer, BackupObject.ShardHead> headsByIndex = new TreeMap<>();
      candidate.selectBackups().forEach((index, backup) -> headsByIndex.put(index, backup.head()));
      // Readers may hold a position in any stream of this name.
      List<BackupObject.ShardHead> heads =
          candidates.values().stream().flatMap(StreamBackups::streamAllHeads).toList();
      long firstOffset =
          OffsetGap.computeUnusedOffset(
              heads.stream()
                  .mapToLong(head -> head.log().endOffset())
                  .reduce(metadata.getMetadata().getFirstUnusedOffset(), Math::max),
              loop.getClock().getLatestMillis()
                  - heads.stream()
                      .mapToLong(BackupObject.ShardHead::timeMillis)
                      .min()
                      .orElseThrow());
      List<Integer> indexes = IntStream.range(0, latest.shardCount()).boxed().toList();
      StreamInfo stream = UnsavedHandoffs.markAsPending(latest.stream(), headsByIndex::get);
      ClusterVersion requiredVersion = UnsavedHandoffs.findRequiredVersion(stream);
      if (!metadata.getMetadata().getMembership().upgrade().isActive(requiredVersion)) {
        fail(
            CommandResult.Status.VERSION_INACTIVE,
            "some backups of stream '%s' predate a split, and their retained messages can be restored only in cluster version %d; finalize the upgrade first"
                .formatted(name, requiredVersion.getNumber()));
        return;
      }
      metadata.submit(
          new Command.RestoreStream(
              stream,
              candidate.listLogGenerations(),
              heads.stream().mapToInt(head -> head.log().getLastEpoch()).max().orElseThrow(),
              firstOffset),
          result ->
              callback.accept(
                  new Outcome(
                      result,
                      candidate.getTimeMillis(),
                      indexes.stream()
                          .filter(index -> !headsByIndex.containsKey(index))
                          .toList())));
    }

    void failRequest(IOException cause) {
      fail(CommandResult.Status.OVERLOADED, "the object store has failed: " + cause);
    }

    void fail(CommandResult.Status status, String message) {
      if (!isEnded) {
        isEnded = true;
        callback.accept(new Outcome(CommandResult.createFailure(status, message), 0, List.of()));
      }
    }
  }
}
