package io.onelog.tiering.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.core.ShardId;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.time.AppendTime;
import io.onelog.replication.remote.RemoteRange;
import io.onelog.storage.Entry;
import io.onelog.storage.EntryType;
import io.onelog.storage.SegmentSummary;
import io.onelog.stream.record.BatchWriter;
import io.onelog.stream.record.Slice;
import io.onelog.tiering.layout.RangeEncoder;
import io.onelog.tiering.layout.ShardDirectory;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;

/** A log of random entries, some without records, whose timestamps mostly ascend. */
public final class GeneratedLog {
  public static final ShardDirectory DIRECTORY =
      new ShardDirectory(new ShardId(7, 3), new UUID(1, 2), 0);

  public record GeneratedRecord(long offset, long timestamp, String key) {}

  public final List<Entry> entries = new ArrayList<>();
  public final List<GeneratedRecord> records = new ArrayList<>();

  public GeneratedLog(long seed, int entryCount, List<String> keys) {
    appendEntries(seed, 1, entryCount, keys);
  }

  /**
   * Returns a log of as many entries, which has others of a later epoch after {@code keptCount}.
   */
  public GeneratedLog replaceTail(int keptCount, List<String> keys) {
    GeneratedLog replaced = new GeneratedLog(0, 0, keys);
    replaced.entries.addAll(entries.subList(0, keptCount));
    replaced.records.addAll(records.subList(0, (int) replaced.entries.getLast().getEndOffset()));
    replaced.appendEntries(keptCount, 2, entries.size(), keys);
    return replaced;
  }

  private void appendEntries(long seed, int epoch, int entryCount, List<String> keys) {
    SplittableRandom random = new SplittableRandom(seed);
    BatchWriter batches = new BatchWriter();
    for (int index = entries.size() + 1; index <= entryCount; index++) {
      long baseOffset = records.size();
      batches.reset(baseOffset, epoch);
      for (int count = random.nextInt(12); count > 0; count--) {
        long timestamp =
            random.nextInt(200) == 0 ? random.nextLong(10L * entryCount) : 10L * index + count;
        String key = keys.get(random.nextInt(keys.size()));
        WireWriter body = new WireWriter();
        new Slice().wrap(key.getBytes(UTF_8)).writeFieldTo(body);
        String value = "{\"energy_wh\":%d}".formatted(random.nextInt());
        new Slice().wrap(value.getBytes(UTF_8)).writeFieldTo(body);
        batches.appendRecord(timestamp, new Slice().wrap(body.writeVarint(0).toByteArray()));
        records.add(new GeneratedRecord(records.size(), timestamp, key));
      }
      ByteBuffer batch = batches.finish();
      ByteBuffer state = ByteBuffer.allocate(random.nextInt(100) == 0 ? 9_000 : 3);
      entries.add(
          new Entry()
              .encode(
                  ByteBuffer.allocate(Entry.computeLength(state.remaining(), batch.remaining())),
                  EntryType.DATA,
                  epoch,
                  index,
                  baseOffset,
                  batches.getRecordCount(),
                  batches.getMaxTimestamp(),
                  AppendTime.fromTimestamp(index),
                  state,
                  batch));
    }
  }

  public static int hashKey(String key) {
    return KeyIndex.hashKey(new Slice().wrap(key.getBytes(UTF_8)));
  }

  public static byte[] concatenateEntries(List<Entry> part) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    part.forEach(entry -> bytes.writeBytes(entry.getBuffer().array()));
    return bytes.toByteArray();
  }

  /** Adds the object of the entries {@code part} to {@code objects}. */
  public static RemoteRange writeObject(
      List<Entry> part, int blockBytes, Map<String, byte[]> objects) {
    ObjectWriter writer =
        new ObjectWriter(
            (compression, _) -> {
              throw new AssertionError("compression=" + compression);
            },
            blockBytes);
    part.forEach(entry -> writer.addEntries(entry.getBuffer().array()));
    SegmentSummary summary =
        new SegmentSummary(
            part.getFirst().getIndex(),
            part.getLast().getIndex(),
            part.getFirst().getBaseOffset(),
            part.getLast().getEndOffset(),
            part.stream().mapToLong(Entry::getMaxTimestamp).max().orElseThrow(),
            0,
            part.stream().mapToLong(Entry::getLength).sum());
    RangeEncoder.EncodedRange encoded = writer.finishRange(DIRECTORY, summary);
    ByteArrayOutputStream object = new ByteArrayOutputStream();
    encoded.parts().forEach(object::writeBytes);
    RemoteRange range =
        new RemoteRange(
            0,
            summary,
            1,
            1,
            summary.firstIndex(),
            object.size(),
            encoded.footerBytes(),
            encoded.bounds());
    objects.put(DIRECTORY.getKey(range), object.toByteArray());
    return range;
  }
}
