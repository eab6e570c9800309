package io.onelog.metadata.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.transport.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks a voter or an ISR peer what it knows of the sender's disk and of the cluster.
 *
 * @param requestId random; keeps an answer to an earlier process from being accepted
 * @param awaitedNodeIds the absent nodes for which the sender waits, for health reports
 * @param isNewClusterDeclared whether an operator has run {@code onelog cluster init} on the sender
 * @param logHolder the sender, if it may hold logs and has no controller; the controller may have
 *     lost its registration
 */
@TypeId(105)
public record IdentityRequest(
    long requestId,
    long clusterId,
    DiskState state,
    List<Integer> awaitedNodeIds,
    boolean isNewClusterDeclared,
    @Nullable NodeDescriptor logHolder)
    implements Message {}
