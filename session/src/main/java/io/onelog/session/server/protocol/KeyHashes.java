package io.onelog.session.server.protocol;

import io.onelog.metadata.TopicTemplate;
import io.onelog.stream.mapping.KeyEncoding;
import io.onelog.stream.mapping.Partitioner;
import io.onelog.stream.record.Slice;

/** The hash behind a {@link KeyFilter}, which is equal for a record key and for its topic text. */
public final class KeyHashes {
  private KeyHashes() {}

  /** Returns the hash of a record's key. */
  public static int hashKey(Slice key) {
    return Partitioner.selectShard(key, Integer.MAX_VALUE);
  }

  /** Returns the hash of the key that {@code keyText} stands for in a topic of {@code template}. */
  public static int hashKeyText(TopicTemplate template, String keyText) {
    return hashKey(KeyEncoding.forTemplate(template).decode(keyText));
  }
}
