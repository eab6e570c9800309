package io.onelog.stream.mapping;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.ShardRouting;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
import io.onelog.stream.record.Slice;

/** Applies the {@link ShardRouting} of one image of a stream to keys and topics. */
public final class KeyRouter {
  private final ShardRouting routing;
  private final TopicTemplate template;
  private final boolean partitionsByEdgeNode;

  public KeyRouter(StreamInfo stream) {
    routing = stream.getRouting();
    template = stream.config().template();
    partitionsByEdgeNode = stream.config().partitionsByEdgeNode();
  }

  public ShardRouting getRouting() {
    return routing;
  }

  public TopicTemplate getTemplate() {
    return template;
  }

  public int hashKey(Slice key) {
    return Partitioner.hashKey(key, partitionsByEdgeNode);
  }

  /** Returns the hash of the key of {@code topic}, which belongs to the stream. */
  public int hashTopic(String topic) {
    return hashKey(
        KeyEncoding.forTemplate(template).decode(requireNonNull(template.match(topic)).key()));
  }

  public int selectShard(Slice key) {
    return routing.selectShard(hashKey(key));
  }

  /** Returns whether the shard has given the key with {@code keyHash} to another one. */
  public boolean hasLostKey(int shardIndex, int keyHash) {
    return routing.mayHaveLostKeys(shardIndex)
        && keyHash % routing.getModulus(shardIndex) != shardIndex;
  }
}
