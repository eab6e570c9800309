package io.onelog.metadata.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.transport.Message;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows of all data directories. Once verified, it sends this after each write of its
 * identity file, and as the first message of each connection.
 *
 * @param clusterId 0 if the sender belongs to no cluster yet
 * @param versions by node id, the latest that the sender has witnessed, and its own durable one
 * @param isStalled whether the sender keeps running while a write of its identity file blocks
 * @param logHolder the sender, if it may hold logs and has no controller; the controller may have
 *     lost its registration
 */
@TypeId(143)
public record DiskAnnouncement(
    long clusterId,
    DiskState state,
    Map<Integer, DiskVersion> versions,
    VoterStatus voter,
    boolean isStalled,
    @Nullable NodeDescriptor logHolder)
    implements Message {}
