package io.onelog.session.server.protocol;

import static io.onelog.core.codec.ClusterVersion.V5;

import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.util.List;

/**
 * Tells the sender of a live {@link Poll} of uncommitted records with its keys, so that it can
 * reserve their inbox entries during their commit. It may be lost, and has no answer.
 *
 * @param leaderEpoch the epoch in which the records were appended
 * @param records in log order
 */
@Since(V5)
@TypeId(2810)
public record AppendNotice(int streamId, int shardIndex, int leaderEpoch, List<Appended> records)
    implements Message {
  /** The properties of a record that decide its routing. It has no payload that could be sent. */
  @Since(V5)
  public record Appended(long offset, String topic, int qos, boolean retain, long publisherId) {}
}
