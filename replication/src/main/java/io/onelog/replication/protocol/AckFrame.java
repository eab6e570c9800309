package io.onelog.replication.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.util.List;

/**
 * The answers of one node's followers to another node's leaders: one frame per sync.
 *
 * @param incarnation the sender's incarnation, which ISR proposals name
 * @param isAcceptingWrites false while the sender's disk or write buffer is nearly full
 */
@TypeId(201)
public record AckFrame(long incarnation, boolean isAcceptingWrites, List<Ack> acks)
    implements Message {}
