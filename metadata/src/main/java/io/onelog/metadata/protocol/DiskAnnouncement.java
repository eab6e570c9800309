package io.onelog.metadata.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.util.Map;

/**
 * What a node knows of all data directories. Once verified, it sends this after each write of its
 * identity file, and as the first message of each connection.
 *
 * @param clusterId 0 if the sender belongs to no cluster yet
 * @param versions by node id, the latest that the sender has witnessed, and its own durable one
 * @param isStalled whether the sender keeps running while a write of its identity file blocks
 */
@TypeId(143)
public record DiskAnnouncement(
    long clusterId,
    DiskState state,
    Map<Integer, DiskVersion> versions,
    VoterStatus voter,
    boolean isStalled)
    implements Message {}
