package io.onelog.metadata.identity;

import io.onelog.core.codec.RecordCodec;
import io.onelog.metadata.protocol.DiskAnnouncement;
import io.onelog.metadata.protocol.IdentityRequest;
import io.onelog.metadata.protocol.IdentityResponse;
import io.onelog.metadata.protocol.RemovalNotice;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Message;
import io.onelog.transport.PeerFilter;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps nodes with conflicting histories apart: their terms and epochs name other entries. */
record IdentityPeerFilter(
    Endpoint localEndpoint, IntPredicate isExcluded, Supplier<@Nullable Message> handshakeSupplier)
    implements PeerFilter {
  private static final Set<Integer> IDENTITY_TYPE_IDS =
      Set.of(
          RecordCodec.getTypeId(IdentityRequest.class),
          RecordCodec.getTypeId(IdentityResponse.class),
          RecordCodec.getTypeId(RemovalNotice.class),
          RecordCodec.getTypeId(DiskAnnouncement.class));

  @Override
  public @Nullable Message createHandshakeMessage() {
    return handshakeSupplier.get();
  }

  @Override
  public boolean isAccepted(Endpoint sender, int typeId) {
    return !isExcluded.test(sender.nodeId())
        || sender.equals(localEndpoint)
        || IDENTITY_TYPE_IDS.contains(typeId);
  }
}
