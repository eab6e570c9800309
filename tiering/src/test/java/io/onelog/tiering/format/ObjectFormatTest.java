package io.onelog.tiering.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdInputStream;
import io.onelog.core.codec.DecodeException;
import io.onelog.replication.remote.RecordQuery;
import io.onelog.replication.remote.RemoteRange;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ObjectFormatTest {
  private static final int SHARD_COUNT = 48;
  private static final int SHARD_INDEX = GeneratedLog.DIRECTORY.shardId().index();
  private static final List<String> KEYS =
      IntStream.range(0, 100_000).mapToObj(index -> "meter-" + index).toList();

  private final TreeMap<String, byte[]> objects = new TreeMap<>();

  @Test
  void shouldDecompressToItsEntriesWithAnyZstdDecoder() throws IOException {
    GeneratedLog log = new GeneratedLog(1, 500, KEYS);
    GeneratedLog.writeObject(log.entries, 4096, objects);

    try (ZstdInputStream input =
        new ZstdInputStream(new ByteArrayInputStream(objects.firstEntry().getValue()))) {
      assertThat(input.readAllBytes()).isEqualTo(GeneratedLog.concatenateEntries(log.entries));
    }
  }

  @Test
  void shouldRefuseFooterWithAnyWrongByte() {
    GeneratedLog.writeObject(new GeneratedLog(2, 100, KEYS).entries, 4096, objects);
    byte[] footer = copyFooter();

    for (int position = 0; position < footer.length; position++) {
      byte[] corrupt = footer.clone();
      corrupt[position] ^= 1;
      assertThatThrownBy(() -> ObjectFooter.decode(corrupt)).isInstanceOf(DecodeException.class);
    }
  }

  @Test
  void shouldIndexKeysInAboutTwoBytesPerRecord() {
    GeneratedLog log = new GeneratedLog(3, 10_000, KEYS);
    GeneratedLog.writeObject(log.entries, 32 << 10, objects);

    assertThat(
            ObjectFooter.decode(copyFooter()).keyPages().stream().mapToInt(Section::length).sum())
        .isBetween(log.records.size(), log.records.size() * 21 / 10);
  }

  @Test
  void shouldRuleOutKeysOfOtherShardsUntilProducerChoosesPartition() {
    List<String> ownKeys = KEYS.stream().filter(ObjectFormatTest::isOwnKey).toList();
    RemoteRange own =
        GeneratedLog.writeObject(new GeneratedLog(4, 100, ownKeys).entries, 4096, objects);
    String otherKey = KEYS.stream().filter(key -> !isOwnKey(key)).findFirst().orElseThrow();
    RemoteRange other =
        GeneratedLog.writeObject(new GeneratedLog(4, 9, List.of(otherKey)).entries, 4096, objects);

    assertThat(KEYS.stream().filter(key -> own.bounds().mayMatch(createQuery(key), SHARD_INDEX, 1)))
        .containsExactlyElementsOf(ownKeys);
    assertThat(List.of(otherKey, ownKeys.getFirst()))
        .allMatch(
            key -> own.bounds().merge(other.bounds()).mayMatch(createQuery(key), SHARD_INDEX, 1));
  }

  private static boolean isOwnKey(String key) {
    return GeneratedLog.hashKey(key) % SHARD_COUNT == SHARD_INDEX;
  }

  private static RecordQuery createQuery(String key) {
    return new RecordQuery(GeneratedLog.hashKey(key), 0, Long.MAX_VALUE);
  }

  private byte[] copyFooter() {
    byte[] object = objects.firstEntry().getValue();
    return Arrays.copyOfRange(
        object, object.length - ObjectFooter.readLength(object), object.length);
  }
}
