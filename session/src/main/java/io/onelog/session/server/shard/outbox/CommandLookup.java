package io.onelog.session.server.shard.outbox;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.session.server.protocol.Selection;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.shard.SessionShardContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds commands in the {@link CommandCache} or else in their logs. It has one read in flight,
 * which leaves the others to deliveries. Correlation data may have 64 KiB per command, so a lookup
 * keeps it only if asked, and then ends early at a bound.
 */
public final class CommandLookup {
  /** Exceeds the correlation data of any one command. */
  private static final int MAX_CORRELATION_BYTES = 256 << 10;

  private final SessionShardContext context;
  private final CommandCache cache;
  private final BooleanSupplier isNeeded;
  private final Map<CommandCache.Key, SourceMessage> commands = new HashMap<>();
  private final NavigableMap<ShardId, NavigableSet<Long>> unreadOffsets = new TreeMap<>();
  private Runnable onDone = () -> {};
  private long readStartNanos;
  private boolean keepsCorrelationData;
  private long correlationBytes;

  public CommandLookup(SessionShardContext context, CommandCache cache, BooleanSupplier isNeeded) {
    this.context = context;
    this.cache = cache;
    this.isNeeded = isNeeded;
  }

  /** Call it before {@link #addKey}, and test {@link #isComplete} after the reads. */
  void keepCorrelationData() {
    keepsCorrelationData = true;
  }

  /** Returns false if the correlation data has ended the reads, so that commands are missing. */
  boolean isComplete() {
    return unreadOffsets.isEmpty();
  }

  public void addKey(CommandCache.Key key) {
    SourceMessage command = cache.findCommand(key.source(), key.offset());
    if (command == null) {
      unreadOffsets.computeIfAbsent(key.source(), _ -> new TreeSet<>()).add(key.offset());
    } else {
      keepCommand(key, command);
    }
  }

  /** Runs {@code callback} once all keys are looked up, which may be during this call. */
  public void startReads(Runnable callback) {
    onDone = callback;
    readNextPage();
  }

  /** Returns null for a record that is deleted, or whose source was skipped. */
  public @Nullable SourceMessage findCommand(CommandCache.Key key) {
    return commands.get(key);
  }

  /** Returns the source whose read has taken longer than {@code timeout}, if there is one. */
  public @Nullable ShardId findStalledSource(Duration timeout) {
    return !unreadOffsets.isEmpty()
            && context.loop().getMonotonicNanos() - readStartNanos > timeout.toNanos()
        ? unreadOffsets.firstKey()
        : null;
  }

  /** Continues without the result of {@link #findStalledSource}. */
  public void skipStalledSource() {
    unreadOffsets.pollFirstEntry();
    readNextPage();
  }

  private void keepCommand(CommandCache.Key key, SourceMessage command) {
    byte[] data = command.message().properties().correlationData();
    boolean keepsData = keepsCorrelationData && data != null;
    correlationBytes += keepsData ? requireNonNull(data).length : 0;
    commands.put(key, keepsData || data == null ? command : command.withoutContent());
  }

  private void readNextPage() {
    if (unreadOffsets.isEmpty() || correlationBytes > MAX_CORRELATION_BYTES) {
      onDone.run();
      return;
    }
    ShardId source = unreadOffsets.firstKey();
    NavigableSet<Long> offsets = requireNonNull(unreadOffsets.get(source));
    readStartNanos = context.loop().getMonotonicNanos();
    context
        .logReader()
        .readWithUnknownOutcomes(
            source,
            Selection.ofOffsets(offsets.stream().mapToLong(Long::longValue).toArray()),
            () -> isNeeded.getAsBoolean() && unreadOffsets.containsKey(source),
            page -> {
              for (SourceMessage message : page.messages()) {
                CommandCache.Key key = new CommandCache.Key(source, message.offset());
                // An event whose command is in the cache needs no read, and so no check of its
                // transaction.
                if (message.uncommitted() == null) {
                  cache.putCommand(source, message);
                  keepCommand(key, CommandCache.removeContent(message));
                } else {
                  commands.put(key, message);
                }
              }

              offsets.headSet(page.nextOffset()).clear();
              if (offsets.isEmpty()) {
                unreadOffsets.remove(source);
              }
              readNextPage();
            });
  }
}
