package io.onelog.metadata.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.util.List;

/**
 * Asks a voter or an ISR peer what it knows of the sender's disk and of the cluster.
 *
 * @param requestId random; keeps an answer to an earlier process from being accepted
 * @param awaitedNodeIds the absent nodes for which the sender waits, for health reports
 * @param isNewClusterDeclared whether an operator has run {@code onelog cluster init} on the sender
 */
@TypeId(105)
public record IdentityRequest(
    long requestId, DiskState state, List<Integer> awaitedNodeIds, boolean isNewClusterDeclared)
    implements Message {}
