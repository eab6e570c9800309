package io.onelog.metadata;

/**
 * The connection through which a client commits.
 *
 * @param connectionId a random number that identifies the connection in the cluster
 * @param memberEpoch the generation or member epoch that the client sent; -1 from outside the group
 * @param version a controller version: in a command, the last one that the node had received when
 *     it accepted the connection; in a stored offset, the one at which the offset was written
 */
public record CommitOrigin(long connectionId, int memberEpoch, long version) {}
