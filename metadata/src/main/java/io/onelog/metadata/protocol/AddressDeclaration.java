package io.onelog.metadata.protocol;

import io.onelog.core.HostPort;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;

/**
 * An operator has stated that {@code nodeId} now runs at {@code address}.
 *
 * @param isRelayed whether the sender passes it on, so that the receiver need not
 */
@TypeId(1250)
public record AddressDeclaration(int nodeId, HostPort address, boolean isRelayed)
    implements Message {}
