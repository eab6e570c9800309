package io.onelog.kafka.protocol;

import io.onelog.metadata.CommitOrigin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What handlers remember about a connection from one request to the next. */
public final class KafkaConnectionState {
  /**
   * librdkafka pipelines Metadata requests. If the second response names the former leader again
   * before the partition has moved, it fetches from the wrong node and ignores later responses.
   */
  private static final long REDIRECT_NANOS = Duration.ofMillis(100).toNanos();

  private final @Nullable String site;
  private final long acceptedAtNanos;
  private final AbandonedRequestCheck abandonedRequestCheck;
  private final AtomicBoolean redirectRequested = new AtomicBoolean();

  /** The last controller version that the node had received. Confined to the main loop. */
  private long acceptedAtVersion;

  /** Confined to the main loop. */
  private long connectionId;

  /** Confined to the connection's loop. */
  private long pendingBatchBytes;

  private int redirectNodeId;
  private long redirectEndNanos;

  /** Confined to the main loop. */
  private ObservedTransaction observedTransaction = ObservedTransaction.NONE;

  /** Confined to the connection's loop. */
  private final List<Attachment> attachments = new ArrayList<>(0);

  /** A handler's own state, whose memory is charged to the connection. */
  public interface Attachment {
    /** Returns the size of the part that can grow. */
    default long getMemoryBytes() {
      return 0;
    }
  }

  public KafkaConnectionState(long connectionId, long acceptedAtNanos, @Nullable String site) {
    this.site = site;
    this.connectionId = connectionId;
    this.acceptedAtNanos = acceptedAtNanos;
    this.abandonedRequestCheck = new AbandonedRequestCheck(acceptedAtNanos);
  }

  public AbandonedRequestCheck getAbandonedRequestCheck() {
    return abandonedRequestCheck;
  }

  /** Returns the site whose port has accepted the connection, or null for the ordinary port. */
  public @Nullable String getSite() {
    return site;
  }

  /**
   * Makes later commits count as those of another connection, so that a forwarded commit with an
   * unknown outcome cannot undo them.
   */
  public void replaceConnectionId(long newConnectionId) {
    connectionId = newConnectionId;
  }

  public ObservedTransaction getObservedTransaction() {
    return observedTransaction;
  }

  public void setObservedTransaction(ObservedTransaction transaction) {
    observedTransaction = transaction;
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

  /** Returns the attachment of {@code type}, which {@code factory} creates at the first call. */
  public <T extends Attachment> T getAttachment(Class<T> type, Supplier<T> factory) {
    for (Attachment attachment : attachments) {
      if (type.isInstance(attachment)) {
        return type.cast(attachment);
      }
    }
    T created = factory.get();
    attachments.add(created);
    return created;
  }

  /** Changes the size of the produced batches that await their outcomes, and returns it. */
  public long addPendingBatchBytes(long deltaBytes) {
    pendingBatchBytes += deltaBytes;
    return pendingBatchBytes;
  }

  long getMemoryBytes() {
    long sizeBytes = 0;
    for (Attachment attachment : attachments) {
      sizeBytes += attachment.getMemoryBytes();
    }
    return sizeBytes;
  }

  /** Makes the next Metadata responses name another node for the shards that have no quorum. */
  public void requestRedirect() {
    redirectRequested.set(true);
  }

  /**
   * Returns the node that a Metadata response names in place of {@code localNodeId}. Call it on the
   * main loop.
   *
   * @param candidateNodeId the target of a requested redirect that starts now
   */
  public int resolveRedirect(int localNodeId, int candidateNodeId, long nowNanos) {
    if (redirectRequested.getAndSet(false) && nowNanos >= redirectEndNanos) {
      redirectNodeId = candidateNodeId;
      redirectEndNanos = nowNanos + REDIRECT_NANOS;
    }
    return nowNanos < redirectEndNanos ? redirectNodeId : localNodeId;
  }
}
