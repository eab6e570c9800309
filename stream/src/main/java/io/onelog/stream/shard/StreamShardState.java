package io.onelog.stream.shard;

import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.TopicTemplate;
import io.onelog.replication.Replica;
import io.onelog.replication.SlicedTask;
import io.onelog.storage.Entry;
import io.onelog.stream.compaction.CompactedChunkIndex;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.protocol.SequenceList;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.retained.RetainedTable;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The deduplication state of one shard, and the encoding of its changes. Each mutator changes the
 * state and appends the change to {@code log}; {@link #apply} repeats logged changes. A snapshot is
 * a list of changes that builds the state from nothing.
 *
 * <pre>
 * changes: int8 format version, then (int8 type, unsigned varint fields), repeated
 *
 * 1 WRITER            writerId, epoch, endSequence, SequenceList fenced
 * 2 SESSION_EPOCH     sessionId, connectionEpoch (opens the session if necessary)
 * 3 SESSION_CLOSED    sessionId
 * 4 ID_HELD           sessionId, packetId
 * 5 ID_RELEASED       sessionId, packetId
 * 6 PRODUCER_BATCH    producerId, epoch, baseSequence, recordCount, baseOffset,
 *                     appendTimeMillis + 1, loggedTimeMs
 * 7 PRODUCER_EXPIRED  producerId
 * 8 RETAINED_RECORDS  firstOffset, nowMs, maxBytes (the entry has retained records from there on)
 * 9 RETAINED_TABLE    0, the table's own encoding (only in snapshots of version 0.1.0)
 * 10 WRITER_REFUSALS  as WRITER, then SequenceList refused (used only if that is not empty)
 * 12 UNRETAINED_WILL   offset (a retained record of the entry for which there is no memory)
 * 15 CLIENT_FENCE      floorEpoch, minEpoch, int64 clientKey
 * 16 FENCES_COLLECTED  0
 * 20 CHUNK            length, then record batches that compaction has kept (changes nothing)
 * 21 CHUNK_INDEX      0, then a CompactedChunkIndex
 * 30 PRODUCER_ADOPTED producerId (its first batch here has a sequence above 0)
 * 31 PRODUCER_TIMESTAMPED_BATCH as PRODUCER_BATCH, which it replaces, then int64 maxTimestamp
 * 32 EXPIRED_PRODUCER_RANGE     firstId, lastId, int64 maxTimestamp
 * 40 RETAINED_PUBLISHER offset, int64 clientKey (of a retained record of the entry)
 * 41 RETAINED_REMOVAL   0, then a RetainedTable.Removal
 * 42 RETAINED_CHANGE    0, then a RetainedTable.Change (only in snapshots)
 * 45 RETAINED_TRANSFER  0, then a RetainedTable.Change of a transfer or of tombstones
 * 50 APPEND_TIME        timeMillis (directly follows CLOCK_STAMP; changes nothing)
 * 51 APPEND_RANGE       firstKeptOffset, then an AppendTimes.Range
 * 52 CLOCK_STAMP        a ClockStamp (the first change of every entry; changes nothing)
 * </pre>
 */
final class StreamShardState {
  private static final byte FORMAT_VERSION = 1;
  private static final byte WRITER = 1;
  private static final byte SESSION_EPOCH = 2;
  private static final byte SESSION_CLOSED = 3;
  private static final byte ID_HELD = 4;
  private static final byte ID_RELEASED = 5;
  private static final byte PRODUCER_BATCH = 6;
  private static final byte PRODUCER_EXPIRED = 7;
  private static final byte RETAINED_RECORDS = 8;
  private static final byte RETAINED_TABLE = 9;
  private static final byte WRITER_REFUSALS = 10;
  private static final byte UNRETAINED_WILL = 12;

  private static final byte CLIENT_FENCE = 15;
  private static final byte FENCES_COLLECTED = 16;
  private static final byte CHUNK = 20;
  private static final byte CHUNK_INDEX = 21;
  private static final byte PRODUCER_ADOPTED = 30;
  private static final byte PRODUCER_TIMESTAMPED_BATCH = 31;
  private static final byte EXPIRED_PRODUCER_RANGE = 32;
  private static final byte RETAINED_PUBLISHER = 40;
  private static final byte RETAINED_REMOVAL = 41;
  private static final byte RETAINED_CHANGE = 42;
  private static final byte RETAINED_TRANSFER = 45;
  private static final byte APPEND_TIME = 50;
  private static final byte APPEND_RANGE = 51;
  static final byte CLOCK_STAMP = 52;

  private static final RecordCodec<AppendTimes.Range> APPEND_RANGE_CODEC =
      RecordCodec.of(AppendTimes.Range.class);

  private static final RecordCodec<RetainedTable.Removal> REMOVAL_CODEC =
      RecordCodec.of(RetainedTable.Removal.class);

  /** Few sessions publish fast enough that a new set of packet ids for each burst would matter. */
  private static final int MAX_SESSIONS_WITH_IDLE_SETS = 1024;

  private final Long2ObjectHashMap<WriterState> writers = new Long2ObjectHashMap<>();
  private final Long2ObjectHashMap<SessionFence> sessions = new Long2ObjectHashMap<>();
  private final ClientFences clientFences = new ClientFences();
  private final ProducerTable producers = new ProducerTable();
  private final RetainedTable retained;
  private final AppendTimes appendTimes = new AppendTimes();

  /** The last APPEND_RANGE, which gives the append time of its entry's retained records. */
  private AppendTimes.Range lastAppendRange = new AppendTimes.Range(0, 0, 0, 0);

  /** Set from the current entry's RETAINED_RECORDS change until its records have been read. */
  private RetainedTable.@Nullable Policy retainedPolicy;

  private long firstRetainedOffset;
  private final LongHashSet unretainedOffsets = new LongHashSet();
  private final Long2LongHashMap publishersByOffset = new Long2LongHashMap(Publication.NO_CLIENT);
  private long packetIdBytes;

  /** While a snapshot is encoded, the sessions that have changed since, as they were before. */
  private @Nullable Long2ObjectHashMap<SessionFence> sessionsAtSnapshot;

  StreamShardState(TopicTemplate template) {
    retained = new RetainedTable(template);
  }

  RetainedTable getRetainedTable() {
    return retained;
  }

  /** {@code log} must hold only the stamp, so that a reader need not decode other changes. */
  static void logAppendTime(long timeMillis, WireWriter log) {
    startChange(APPEND_TIME, timeMillis, log);
  }

  static long readAppendTime(Entry entry) {
    if (entry.getRecordCount() == 0
        || !ClockStamp.isInEntry(entry)
        || entry.getStateLength() == ClockStamp.END_INDEX
        || entry.getBuffer().get(entry.getStatePosition() + ClockStamp.END_INDEX) != APPEND_TIME) {
      return AppendTimes.NO_APPEND_TIME;
    }
    WireReader input = openChanges(entry.sliceState());
    input.skip(ClockStamp.END_INDEX);
    return input.readUnsignedVarint();
  }

  void addAppendRange(AppendTimes.Range range, long firstKeptOffset, WireWriter log) {
    applyAppendRange(range, firstKeptOffset);
    APPEND_RANGE_CODEC.write(startChange(APPEND_RANGE, firstKeptOffset, log), range);
  }

  private void applyAppendRange(AppendTimes.Range range, long firstKeptOffset) {
    lastAppendRange = range;
    appendTimes.addRange(range, firstKeptOffset);
  }

  /** Returns the first offset of {@code log}, compacted records included. */
  long getFirstKeptOffset(Replica log) {
    return chunkIndex.coversLogStart(log) ? chunkIndex.startOffset() : log.getLogStartOffset();
  }

  long findOffsetAppendedSince(long timeMillis, Replica log) {
    return appendTimes.findOffsetAppendedSince(timeMillis, getFirstKeptOffset(log));
  }

  /** Does nothing if the entry has been marked. The payloads stay in its records alone. */
  void markRetainedRecords(long firstOffset, RetainedTable.Policy policy, WireWriter log) {
    if (retainedPolicy == null) {
      retainedPolicy = policy;
      firstRetainedOffset = firstOffset;
      startChange(RETAINED_RECORDS, firstOffset, log)
          .writeUnsignedVarint(policy.nowMs())
          .writeUnsignedVarint(policy.maxBytes());
    }
  }

  /** Keeps the retained record at {@code offset} of the current entry out of the table. */
  void markUnretainedWill(long offset, WireWriter log) {
    unretainedOffsets.add(offset);
    startChange(UNRETAINED_WILL, offset, log);
  }

  /** Records who published the retained record at {@code offset} of the current entry. */
  void markRetainedPublisher(long offset, long clientKey, WireWriter log) {
    putPublisher(offset, clientKey);
    startChange(RETAINED_PUBLISHER, offset, log).writeLong(clientKey);
  }

  private void putPublisher(long offset, long clientKey) {
    if (clientKey != Publication.NO_CLIENT) {
      publishersByOffset.put(offset, clientKey);
    }
  }

  void changeRetainedTransfer(RetainedTable.Change change, WireWriter log) {
    retained.addChange(change);
    RetainedTable.Change.CODEC.write(startChange(RETAINED_TRANSFER, 0, log), change);
  }

  void removeRetainedMessages(RetainedTable.Removal removal, WireWriter log) {
    retained.addChange(removal);
    REMOVAL_CODEC.write(startChange(RETAINED_REMOVAL, 0, log), removal);
  }

  /** Returns the sum of {@link SessionFence#getPacketIdBytes}. */
  long getPacketIdBytes() {
    return packetIdBytes;
  }

  /** Returns whether the current entry needs {@link #applyRetainedRecords}. */
  boolean hasRetainedRecords() {
    return retainedPolicy != null;
  }

  void applyRetainedRecords(RecordReader reader, ByteBuffer records) {
    retained.addRecords(
        reader.wrap(records, firstRetainedOffset),
        Objects.requireNonNull(retainedPolicy),
        record ->
            record.getOffset() < lastAppendRange.endOffset()
                ? lastAppendRange.maxTimeMillis()
                : record.getTimestamp(),
        unretainedOffsets::contains,
        publishersByOffset::get);
    publishersByOffset.clear();
    unretainedOffsets.clear();
    retainedPolicy = null;
  }

  private CompactedChunkIndex chunkIndex = CompactedChunkIndex.EMPTY;

  @Nullable WriterState findWriter(long writerId) {
    return writers.get(writerId);
  }

  @Nullable SessionFence findSession(long sessionId) {
    return sessions.get(sessionId);
  }

  /** Returns the producers, for queries only. */
  ProducerTable getProducers() {
    return producers;
  }

  /** Returns the client fences, for queries only. */
  ClientFences getClientFences() {
    return clientFences;
  }

  void raiseClientFence(long clientKey, long minEpoch, long floorEpoch, WireWriter log) {
    clientFences.raiseFence(clientKey, minEpoch, floorEpoch);
    logClientFence(clientKey, minEpoch, floorEpoch, log);
  }

  void collectClientFences(WireWriter log) {
    clientFences.collectGeneration();
    startChange(FENCES_COLLECTED, 0, log);
  }

  void putWriter(long writerId, WriterState writer, WireWriter log) {
    writers.put(writerId, writer);
    logWriter(writerId, writer, log);
  }

  /** Opens the session if necessary, and raises its fence to at least {@code connectionEpoch}. */
  void raiseSessionEpoch(long sessionId, long connectionEpoch, WireWriter log) {
    getOrCreateSession(sessionId).raiseEpoch(connectionEpoch);
    startChange(SESSION_EPOCH, sessionId, log).writeUnsignedVarint(connectionEpoch);
  }

  void closeSession(long sessionId, WireWriter log) {
    if (removeSession(sessionId)) {
      startChange(SESSION_CLOSED, sessionId, log);
    }
  }

  /** Holds {@code packetId} for an open session, and returns whether it was free. */
  boolean holdPacketId(long sessionId, int packetId, WireWriter log) {
    boolean wasFree = addPacketId(sessionId, packetId);
    if (wasFree) {
      startChange(ID_HELD, sessionId, log).writeUnsignedVarint(packetId);
    }
    return wasFree;
  }

  void releasePacketId(long sessionId, int packetId, WireWriter log) {
    if (removePacketId(sessionId, packetId)) {
      startChange(ID_RELEASED, sessionId, log).writeUnsignedVarint(packetId);
    }
  }

  void addProducerBatch(ProducerTable.Batch batch, WireWriter log) {
    producers.addBatch(batch);
    logProducerBatch(batch, log);
  }

  void adoptProducer(long producerId, WireWriter log) {
    producers.adoptProducer(producerId);
    startChange(PRODUCER_ADOPTED, producerId, log);
  }

  /** Version 0.1.0 logged no timestamps, so {@code nowMillis} bounds those of its producers. */
  void boundUnknownTimestamps(long producerId, long nowMillis, WireWriter log) {
    if (producers.getMaxTimestamp(producerId) == ProducerTable.UNKNOWN_TIMESTAMP) {
      ExpiredProducers.Range range = new ExpiredProducers.Range(producerId, producerId, nowMillis);
      producers.getExpiredProducers().addRange(range);
      logExpiredProducers(range, log);
    }
  }

  void expireProducer(long producerId, WireWriter log) {
    producers.expireProducer(producerId);
    startChange(PRODUCER_EXPIRED, producerId, log);
  }

  CompactedChunkIndex getChunkIndex() {
    return chunkIndex;
  }

  void setChunkIndex(CompactedChunkIndex newChunkIndex, WireWriter log) {
    chunkIndex = newChunkIndex;
    CompactedChunkIndex.CODEC.write(startChange(CHUNK_INDEX, 0, log), chunkIndex);
  }

  static void logChunk(ByteBuffer batch, WireWriter log) {
    startChange(CHUNK, batch.remaining(), log).writeRaw(batch.duplicate());
  }

  /** Applies the changes of one entry or snapshot, which may be empty. */
  void apply(ByteBuffer changes) {
    applyChanges(openChanges(changes), Integer.MAX_VALUE);
  }

  /** Returns a task that fills this empty state from {@code snapshot}. */
  SlicedTask beginRestore(byte[] snapshot) {
    WireReader input = openChanges(ByteBuffer.wrap(snapshot));
    return sliceBytes -> applyChanges(input, sliceBytes);
  }

  private static WireReader openChanges(ByteBuffer changes) {
    WireReader input = new WireReader(changes);
    byte version = input.hasRemaining() ? input.readByte() : FORMAT_VERSION;
    if (version != FORMAT_VERSION) {
      throw new DecodeException("shard state version=" + version + " is not " + FORMAT_VERSION);
    }
    return input;
  }

  /** Applies about {@code maxBytes} of changes, and returns whether none remains. */
  private boolean applyChanges(WireReader input, int maxBytes) {
    int endRemaining = Math.max(0, input.getBuffer().remaining() - maxBytes);
    while (input.getBuffer().remaining() > endRemaining) {
      applyChange(input.readByte(), input.readUnsignedVarint(), input);
    }
    return !input.hasRemaining();
  }

  private void applyChange(byte type, long id, WireReader input) {
    switch (type) {
      case WRITER, WRITER_REFUSALS ->
          writers.put(
              id,
              new WriterState(
                  input.readUnsignedVarint(),
                  input.readUnsignedVarint(),
                  SequenceList.read(input),
                  type == WRITER ? SequenceList.EMPTY : SequenceList.read(input)));
      case SESSION_EPOCH -> getOrCreateSession(id).raiseEpoch(input.readUnsignedVarint());
      case SESSION_CLOSED -> removeSession(id);
      case ID_HELD -> addPacketId(id, readPacketId(input));
      case ID_RELEASED -> removePacketId(id, readPacketId(input));
      case UNRETAINED_WILL -> unretainedOffsets.add(id);
      case PRODUCER_BATCH, PRODUCER_TIMESTAMPED_BATCH ->
          producers.addBatch(
              new ProducerTable.Batch(
                  id,
                  (int) input.readUnsignedVarint(),
                  (int) input.readUnsignedVarint(),
                  (int) input.readUnsignedVarint(),
                  input.readUnsignedVarint(),
                  input.readUnsignedVarint() - 1,
                  input.readUnsignedVarint(),
                  type == PRODUCER_BATCH ? ProducerTable.UNKNOWN_TIMESTAMP : input.readLong()));
      case EXPIRED_PRODUCER_RANGE ->
          producers
              .getExpiredProducers()
              .addRange(
                  new ExpiredProducers.Range(id, input.readUnsignedVarint(), input.readLong()));
      case CLIENT_FENCE -> applyClientFence(id, input);
      case FENCES_COLLECTED -> clientFences.collectGeneration();
      case PRODUCER_ADOPTED -> producers.adoptProducer(id);
      case PRODUCER_EXPIRED -> producers.expireProducer(id);
      case RETAINED_RECORDS -> {
        firstRetainedOffset = id;
        retainedPolicy =
            new RetainedTable.Policy(input.readUnsignedVarint(), input.readUnsignedVarint());
      }
      case RETAINED_PUBLISHER -> putPublisher(id, input.readLong());
      case RETAINED_REMOVAL -> retained.addChange(REMOVAL_CODEC.read(input));
      case RETAINED_TRANSFER -> retained.addChange(RetainedTable.Change.CODEC.read(input));
      case RETAINED_CHANGE -> retained.applyChange(RetainedTable.Change.CODEC.read(input));
      case RETAINED_TABLE -> retained.readSnapshot(input);
      case APPEND_TIME -> {}
      case APPEND_RANGE -> applyAppendRange(APPEND_RANGE_CODEC.read(input), id);
      case CLOCK_STAMP -> input.skip(2 * Long.BYTES);
      case CHUNK -> input.skip((int) id);
      case CHUNK_INDEX -> chunkIndex = CompactedChunkIndex.CODEC.read(input);
      default -> throw new DecodeException("shard state change type=" + type + " is unknown");
    }
  }

  /** Encodes the state at once, and so that equal states give equal bytes. */
  byte[] takeSnapshot() {
    WireWriter log = new WireWriter();
    Long2ObjectHashMap<SessionFence> sessionsAtSlicedSnapshot = sessionsAtSnapshot;
    beginSnapshot(log, true).runSlice(Integer.MAX_VALUE);
    sessionsAtSnapshot = sessionsAtSlicedSnapshot;
    return log.toByteArray();
  }

  /**
   * Returns a task that appends the state as of this call, which copies only ids and references.
   */
  SlicedTask beginSnapshot(WireWriter log) {
    return beginSnapshot(log, false);
  }

  private SlicedTask beginSnapshot(WireWriter log, boolean sortsKeys) {
    log.writeByte(FORMAT_VERSION);
    for (long writerId : Arrays.stream(copyKeys(writers)).sorted().toArray()) {
      logWriter(writerId, Objects.requireNonNull(writers.get(writerId)), log);
    }
    if (producers.getMaxExpiredProducerId() >= 0) {
      startChange(PRODUCER_EXPIRED, producers.getMaxExpiredProducerId(), log);
    }
    for (ExpiredProducers.Range range : producers.getExpiredProducers().listRanges()) {
      logExpiredProducers(range, log);
    }
    for (AppendTimes.Range range : appendTimes.listRanges()) {
      APPEND_RANGE_CODEC.write(startChange(APPEND_RANGE, 0, log), range);
    }
    if (chunkIndex.endOffset() > 0) {
      setChunkIndex(chunkIndex, log);
    }
    SnapshotEncoder snapshot = new SnapshotEncoder(log, sortsKeys);
    addSessions(snapshot, log);
    addClientFences(snapshot, log);
    snapshot.addItems(producers.listBatches(), batch -> logProducerBatch(batch, log));
    snapshot.addItems(
        producers.listAdoptedProducers(), id -> startChange(PRODUCER_ADOPTED, id, log));
    snapshot.addItems(
        retained.listChanges(),
        change -> RetainedTable.Change.CODEC.write(startChange(RETAINED_CHANGE, 0, log), change));
    return snapshot;
  }

  private void addSessions(SnapshotEncoder snapshot, WireWriter log) {
    Long2ObjectHashMap<SessionFence> changedSessions = new Long2ObjectHashMap<>();
    sessionsAtSnapshot = changedSessions;
    long[] sessionIds = copyKeys(sessions);
    snapshot.addTableEntries(
        sessionIds,
        index -> {
          long sessionId = sessionIds[index];
          SessionFence saved = changedSessions.get(sessionId);
          SessionFence session = saved == null ? getSession(sessionId) : saved;
          startChange(SESSION_EPOCH, sessionId, log)
              .writeUnsignedVarint(session.getConnectionEpoch());
          for (int packetId : session.getSortedPacketIds()) {
            startChange(ID_HELD, sessionId, log).writeUnsignedVarint(packetId);
          }
        });
    snapshot.addItem(() -> sessionsAtSnapshot = null);
  }

  /** Must precede every change of the session. */
  private void saveForSnapshot(long sessionId) {
    if (sessionsAtSnapshot != null
        && sessions.containsKey(sessionId)
        && !sessionsAtSnapshot.containsKey(sessionId)) {
      sessionsAtSnapshot.put(sessionId, getSession(sessionId).createCopy());
    }
  }

  private void applyClientFence(long floorEpoch, WireReader input) {
    if (floorEpoch <= 0) {
      throw new DecodeException("floorEpoch=" + floorEpoch + " is not positive");
    }
    long minEpoch = input.readUnsignedVarint();
    clientFences.raiseFence(input.readLong(), minEpoch, floorEpoch);
  }

  private void addClientFences(SnapshotEncoder snapshot, WireWriter log) {
    clientFences.addToSnapshot(
        snapshot,
        new ClientFences.ChangeVisitor() {
          @Override
          public void visitFence(long clientKey, long minEpoch, long floorEpoch) {
            logClientFence(clientKey, minEpoch, floorEpoch, log);
          }

          @Override
          public void visitCollection() {
            startChange(FENCES_COLLECTED, 0, log);
          }
        });
  }

  private static void logClientFence(
      long clientKey, long minEpoch, long floorEpoch, WireWriter log) {
    startChange(CLIENT_FENCE, floorEpoch, log).writeUnsignedVarint(minEpoch).writeLong(clientKey);
  }

  private static int readPacketId(WireReader input) {
    long packetId = input.readUnsignedVarint();
    if (packetId < 1 || packetId > Character.MAX_VALUE) {
      throw new DecodeException("packetId=" + packetId + " is outside 1 to 65535");
    }
    return (int) packetId;
  }

  private boolean removeSession(long sessionId) {
    saveForSnapshot(sessionId);
    SessionFence removed = sessions.remove(sessionId);
    packetIdBytes -= removed == null ? 0 : removed.getPacketIdBytes();
    return removed != null;
  }

  private boolean addPacketId(long sessionId, int packetId) {
    saveForSnapshot(sessionId);
    SessionFence session = getSession(sessionId);
    packetIdBytes -= session.getPacketIdBytes();
    boolean wasFree = session.holdPacketId(packetId);
    packetIdBytes += session.getPacketIdBytes();
    return wasFree;
  }

  private boolean removePacketId(long sessionId, int packetId) {
    saveForSnapshot(sessionId);
    SessionFence session = getSession(sessionId);
    packetIdBytes -= session.getPacketIdBytes();
    boolean wasHeld = session.releasePacketId(packetId);
    session.trimPacketIds(sessions.size() <= MAX_SESSIONS_WITH_IDLE_SETS);
    packetIdBytes += session.getPacketIdBytes();
    return wasHeld;
  }

  private SessionFence getOrCreateSession(long sessionId) {
    saveForSnapshot(sessionId);
    return sessions.computeIfAbsent(sessionId, (long _) -> new SessionFence());
  }

  private SessionFence getSession(long sessionId) {
    SessionFence session = sessions.get(sessionId);
    if (session == null) {
      throw new IllegalStateException("sessionId=" + sessionId + " is not open in the shard");
    }
    return session;
  }

  private static long[] copyKeys(Long2ObjectHashMap<?> map) {
    long[] keys = new long[map.size()];
    var iterator = map.keySet().iterator();
    Arrays.setAll(keys, _ -> iterator.nextLong());
    return keys;
  }

  private static void logWriter(long writerId, WriterState writer, WireWriter log) {
    boolean hasRefusals = !writer.refused().isEmpty();
    startChange(hasRefusals ? WRITER_REFUSALS : WRITER, writerId, log)
        .writeUnsignedVarint(writer.epoch())
        .writeUnsignedVarint(writer.endSequence());
    writer.fenced().write(log);
    if (hasRefusals) {
      writer.refused().write(log);
    }
  }

  private static void logExpiredProducers(ExpiredProducers.Range range, WireWriter log) {
    startChange(EXPIRED_PRODUCER_RANGE, range.firstId(), log)
        .writeUnsignedVarint(range.lastId())
        .writeLong(range.maxTimestamp());
  }

  private static void logProducerBatch(ProducerTable.Batch batch, WireWriter log) {
    startChange(PRODUCER_TIMESTAMPED_BATCH, batch.producerId(), log)
        .writeUnsignedVarint(batch.epoch())
        .writeUnsignedVarint(batch.baseSequence())
        .writeUnsignedVarint(batch.recordCount())
        .writeUnsignedVarint(batch.baseOffset())
        .writeUnsignedVarint(batch.appendTimeMillis() + 1)
        .writeUnsignedVarint(batch.loggedTimeMs())
        .writeLong(batch.maxTimestamp());
  }

  static WireWriter startChange(byte type, long id, WireWriter log) {
    if (log.getSize() == 0) {
      log.writeByte(FORMAT_VERSION);
    }
    return log.writeByte(type).writeUnsignedVarint(id);
  }
}
