package io.onelog.kafka.protocol;

import io.onelog.metadata.CommitOrigin;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What handlers remember about a connection from one request to the next. */
public final class KafkaConnectionState {
  private final long connectionId;
  private final long acceptedAtNanos;
  private final AtomicBoolean redirectRequested = new AtomicBoolean();

  /** The last controller version that the node had received. Confined to the main loop. */
  private long acceptedAtVersion;

  /** Confined to the connection's loop. */
  private @Nullable Attachment attachment;

  /** A handler's own state, whose memory is charged to the connection. */
  public interface Attachment {
    long getMemoryBytes();
  }

  KafkaConnectionState(long connectionId, long acceptedAtNanos) {
    this.connectionId = connectionId;
    this.acceptedAtNanos = acceptedAtNanos;
  }

  public long getAcceptedAtNanos() {
    return acceptedAtNanos;
  }

  /** Treats the connection as accepted at {@code version}, at which its client still used it. */
  public void setAcceptedAtVersion(long version) {
    acceptedAtVersion = version;
  }

  public CommitOrigin createCommitOrigin(int memberEpoch) {
    return new CommitOrigin(connectionId, memberEpoch, acceptedAtVersion);
  }

  /** Returns the connection's only attachment, which {@code factory} creates at the first call. */
  public <T extends Attachment> T getAttachment(Class<T> type, Supplier<T> factory) {
    if (attachment == null) {
      attachment = factory.get();
    }
    return type.cast(attachment);
  }

  long getMemoryBytes() {
    return attachment == null ? 0 : attachment.getMemoryBytes();
  }

  /** Makes the next Metadata response name other nodes for the shards that have no quorum. */
  public void requestRedirect() {
    redirectRequested.set(true);
  }

  /** Returns and clears the flag of {@link #requestRedirect}. */
  public boolean takeRedirectRequest() {
    return redirectRequested.getAndSet(false);
  }
}
