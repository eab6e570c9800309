package io.onelog.replication.protocol;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.storage.WriteCapacity;
import io.onelog.transport.Message;
import java.util.List;

/**
 * The answers of one node's followers to another node's leaders: one frame per sync.
 *
 * @param incarnation the sender's incarnation, which ISR proposals name
 * @param writeCapacity the room in the sender's store
 * @param writableBytes the sender's free disk space above its reserve
 * @param declinesLeadership whether a read of the sender's disk is overdue, or its loop is stopping
 *     or replaying logs, so that it could not serve as a leader
 * @param disconnectedNodeCount the live gateways and storage nodes that the sender is not connected
 *     to
 * @param roleVersion rises whenever a replica of the sender's loop stops following its leader. It
 *     was read before any of {@code acks} was created, and is 0 if it is unknown.
 */
@TypeId(201)
public record AckFrame(
    long incarnation,
    WriteCapacity writeCapacity,
    long writableBytes,
    boolean declinesLeadership,
    int disconnectedNodeCount,
    List<Ack> acks,
    @Since(ClusterVersion.V3) long roleVersion)
    implements Message {}
