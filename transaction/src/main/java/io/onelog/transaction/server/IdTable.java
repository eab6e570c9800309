package io.onelog.transaction.server;

import static io.onelog.core.codec.ClusterVersion.V3;
import static io.onelog.core.codec.ClusterVersion.V6;

import io.onelog.core.codec.FormatHeader;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.capacity.HolderUsage;
import io.onelog.metadata.capacity.StateBudget;
import io.onelog.replication.SlicedTask;
import io.onelog.transaction.protocol.TransactionalId;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The transactional ids of one shard. A log entry and a snapshot have the same format: a header,
 * then {@link Row}s, each of which replaces all that is known about its id.
 */
final class IdTable {
  @Since(V3)
  private static final FormatHeader HEADER = new FormatHeader(1, 1);

  private static final RecordCodec<Row> ROW_CODEC = RecordCodec.of(Row.class);

  private static final Comparator<TransactionalId> IDLE_ORDER =
      Comparator.comparingLong(TransactionalId::updatedAtMs).thenComparing(TransactionalId::name);

  /** One change of the table. */
  sealed interface Row {
    @Since(V3)
    @TypeId(1)
    record Put(TransactionalId id) implements Row {}

    @Since(V3)
    @TypeId(2)
    record Remove(String name) implements Row {}
  }

  private final VersionGate versionGate;
  private final StateBudget.Account account;
  private final NavigableMap<String, TransactionalId> idsByName = new TreeMap<>();
  private final Map<String, TransactionalId> activeIdsByName = new TreeMap<>();
  private final Map<String, NavigableSet<TransactionalId>> idleIdsByHolder = new TreeMap<>();
  private HolderUsage holders = new HolderUsage();
  private long sizeBytes;

  IdTable(VersionGate versionGate, StateBudget.Account account) {
    this.versionGate = versionGate;
    this.account = account;
    account.setHolderUsage(holders);
  }

  StateBudget.Account getAccount() {
    return account;
  }

  @Nullable TransactionalId getId(String name) {
    return idsByName.get(name);
  }

  Collection<TransactionalId> getIdsAfter(String name) {
    return idsByName.tailMap(name, false).values();
  }

  List<TransactionalId> listActiveIds() {
    return List.copyOf(activeIdsByName.values());
  }

  /** Considers the holders that have at least {@code minHolderBytes} in the pool. */
  @Nullable TransactionalId findLongestIdleId(long minHolderBytes) {
    return idleIdsByHolder.entrySet().stream()
        .filter(entry -> account.getHolderBytes(entry.getKey()) >= minHolderBytes)
        .map(entry -> entry.getValue().first())
        .min(IDLE_ORDER)
        .orElse(null);
  }

  void putId(TransactionalId id) {
    removeId(id.name());
    idsByName.put(id.name(), id);
    if (id.getState().isActive()) {
      activeIdsByName.put(id.name(), id);
    } else {
      idleIdsByHolder.computeIfAbsent(id.getHolder(), _ -> new TreeSet<>(IDLE_ORDER)).add(id);
    }
    holders.addBytes(id.getHolder(), id.measureBytes());
    addBytes(id.measureBytes());
  }

  void removeId(String name) {
    TransactionalId removed = idsByName.remove(name);
    if (removed != null) {
      activeIdsByName.remove(name);
      idleIdsByHolder.computeIfPresent(
          removed.getHolder(), (_, ids) -> ids.remove(removed) && ids.isEmpty() ? null : ids);
      holders.addBytes(removed.getHolder(), -removed.measureBytes());
      addBytes(-removed.measureBytes());
    }
  }

  private void addBytes(long deltaBytes) {
    sizeBytes += deltaBytes;
    account.setUsedBytes(sizeBytes);
  }

  /** Returns an entry with the rows of the next {@code names}, of about {@code maxBytes}. */
  @Since(V3)
  ByteBuffer encodeEntry(Iterator<String> names, int maxBytes) {
    WireWriter writer = HEADER.write(new WireWriter(), hasCreators() ? V6 : V3);
    while (names.hasNext() && writer.getSize() < maxBytes) {
      String name = names.next();
      TransactionalId id = idsByName.get(name);
      ROW_CODEC.write(writer, id == null ? new Row.Remove(name) : new Row.Put(id));
    }
    return ByteBuffer.wrap(writer.toByteArray());
  }

  void applyEntry(ByteBuffer state) {
    applyRows(HEADER.read(new WireReader(state), versionGate), Integer.MAX_VALUE);
  }

  @Since(V3)
  SlicedTask beginSnapshot(WireWriter output) {
    boolean hasCreators = hasCreators();
    HEADER.write(output, hasCreators ? V6 : V3);
    return new SnapshotTask(List.copyOf(idsByName.values()).iterator(), hasCreators, output);
  }

  /** Version 6 adds the creator, which no id has until that version is active here. */
  private boolean hasCreators() {
    return versionGate.isActive(V6);
  }

  private record SnapshotTask(Iterator<TransactionalId> ids, boolean hasCreators, WireWriter output)
      implements SlicedTask {
    @Override
    @Since(V3)
    public boolean runSlice(int sliceBytes) {
      long endSize = (long) output.setClusterVersion(hasCreators ? V6 : V3).getSize() + sliceBytes;
      while (ids.hasNext() && output.getSize() < endSize) {
        ROW_CODEC.write(output, new Row.Put(ids.next()));
      }
      return !ids.hasNext();
    }
  }

  SlicedTask beginRestore(@Nullable ByteBuffer snapshot) {
    idsByName.clear();
    activeIdsByName.clear();
    idleIdsByHolder.clear();
    holders = new HolderUsage();
    account.setHolderUsage(holders);
    addBytes(-sizeBytes);
    if (snapshot == null) {
      return SlicedTask.COMPLETE;
    }
    WireReader reader = HEADER.read(new WireReader(snapshot), versionGate);
    return sliceBytes -> applyRows(reader, sliceBytes);
  }

  /** Returns whether it has reached the end of {@code reader}. */
  private boolean applyRows(WireReader reader, int maxBytes) {
    int endRemaining = Math.max(0, reader.getBuffer().remaining() - maxBytes);
    while (reader.getBuffer().remaining() > endRemaining) {
      switch (ROW_CODEC.read(reader)) {
        case Row.Put put -> putId(put.id());
        case Row.Remove remove -> removeId(remove.name());
      }
    }
    return endRemaining == 0;
  }
}
