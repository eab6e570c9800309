package io.onelog.metadata.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.util.List;

/** Asks a voter whose heartbeats it receives. The leader sends it while it misses some. */
@TypeId(147)
public record ContactQuery() implements Message {
  /** The registered nodes whose heartbeats the sender receives. */
  @TypeId(148)
  public record Report(List<Integer> nodeIds) implements Message {}
}
