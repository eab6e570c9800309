package io.onelog.metadata.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.metadata.StreamInfo;
import io.onelog.transport.GatewayMessage;
import io.onelog.transport.Message;
import java.util.List;

/**
 * A part of a {@link MetadataUpdate} that is too large for one message. The parts precede the
 * update, and take effect with it.
 *
 * @param term as in the update, like {@code baseVersion} and {@code version}
 * @param index counts the update's parts from 0
 * @param streams some of {@link MetadataDelta#streams()}
 */
@TypeId(110)
public record UpdatePart(
    long term,
    long baseVersion,
    long version,
    int index,
    List<StreamInfo> streams,
    GroupDelta groups)
    implements Message {
  /** Lets the controller's leader send another part. */
  @TypeId(111)
  public record Ack(long version, int index) implements GatewayMessage {}
}
