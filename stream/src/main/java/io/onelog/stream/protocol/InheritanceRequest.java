package io.onelog.stream.protocol;

import io.onelog.core.ShardId;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.util.List;

/**
 * Asks the leader of {@code catchAllShard} on which of {@code topics} it has a retained message.
 *
 * @param commitOffset of {@code shard}, when it listed its tombstones of {@code topics}
 */
@TypeId(302)
public record InheritanceRequest(
    ShardId shard, long commitOffset, ShardId catchAllShard, List<String> topics)
    implements Message {}
