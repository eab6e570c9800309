package io.onelog.kafka.protocol;

import io.onelog.core.loop.EventLoop;
import java.time.Duration;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * Discards a destructive request that TCP delivers after its client has timed out and closed the
 * connection. Such a request follows a silence and precedes the close. Confined to the connection's
 * loop.
 */
public final class AbandonedRequestCheck {
  /** A proxy acknowledges a {@link ClientLivenessProbe} until the client's close has reached it. */
  public static final Duration CLOSE_TIMEOUT = Duration.ofMillis(500);

  private static final Duration MIN_SILENCE = Duration.ofSeconds(1);

  /** From this version on, an abort raises the epoch, which fences a late request (KIP-890). */
  private static final int FIRST_FENCED_TXN_OFFSET_COMMIT_VERSION = 5;

  private long lastRequestNanos;
  private long closeDeadlineNanos = Long.MIN_VALUE;
  private boolean followsSilence;

  AbandonedRequestCheck(long acceptedAtNanos) {
    lastRequestNanos = acceptedAtNanos;
  }

  /** Runs {@code dispatcher}, possibly later, unless {@code request} turns out to be abandoned. */
  void admitRequest(KafkaRequest request, ApiMessage body, Runnable dispatcher) {
    EventLoop loop = request.getLoop();
    long nowNanos = loop.getMonotonicNanos();
    followsSilence = nowNanos - lastRequestNanos >= MIN_SILENCE.toNanos();
    if (followsSilence) {
      closeDeadlineNanos = nowNanos + CLOSE_TIMEOUT.toNanos();
    }
    lastRequestNanos = nowNanos;
    if (body instanceof TxnOffsetCommitRequestData
        && request.getVersion() < FIRST_FENCED_TXN_OFFSET_COMMIT_VERSION) {
      admitTransactionalWrite(request, dispatcher);
      return;
    }
    if (nowNanos >= closeDeadlineNanos || !isDestructive(body)) {
      dispatcher.run();
      return;
    }
    loop.schedule(
        Duration.ofNanos(closeDeadlineNanos - nowNanos),
        () ->
            request.checkAbandoned(
                loop,
                isAbandoned -> {
                  if (isAbandoned) {
                    request.closeConnection(
                        KafkaCloseReason.ABANDONED_REQUEST, "api=" + ApiKeys.forId(body.apiKey()));
                  } else {
                    dispatcher.run();
                  }
                }));
  }

  /**
   * Runs {@code dispatcher}, possibly after a round trip, unless the client has closed the
   * connection. It may then have aborted the transaction of {@code request}, which is the latest to
   * have been admitted, and begun the next one in the same epoch.
   */
  public void admitTransactionalWrite(KafkaRequest request, Runnable dispatcher) {
    KafkaConnection connection = request.getConnection();
    if (connection.isAbandoned()) {
      request.closeConnection(KafkaCloseReason.ABANDONED_REQUEST, "a write of a transaction");
    } else if (followsSilence && connection.hasOneStartedRequest()) {
      Runnable suspensionEnd = request.suspendConnection();
      request.addMemoryBytes(request.getFrameBytes());
      request.checkAbandoned(
          request.getLoop(),
          isAbandoned -> {
            request.addMemoryBytes(-request.getFrameBytes());
            if (isAbandoned) {
              request.closeConnection(
                  KafkaCloseReason.ABANDONED_REQUEST, "a write of a transaction");
            } else {
              dispatcher.run();
            }
            suspensionEnd.run();
          });
    } else {
      dispatcher.run();
    }
  }

  /** Returns whether a late or repeated execution of {@code body} can do harm. */
  public static boolean isDestructive(ApiMessage body) {
    return switch (ApiKeys.forId(body.apiKey())) {
      case DELETE_TOPICS,
          DELETE_RECORDS,
          DELETE_GROUPS,
          OFFSET_DELETE,
          WRITE_TXN_MARKERS,
          CREATE_ACLS,
          DELETE_ACLS,
          ALTER_CLIENT_QUOTAS,
          ALTER_PARTITION_REASSIGNMENTS,
          ALTER_CONFIGS,
          INCREMENTAL_ALTER_CONFIGS ->
          true;
      // A static member's first join fences the running member.
      default ->
          body instanceof JoinGroupRequestData join
              && join.groupInstanceId() != null
              && join.memberId().isEmpty();
    };
  }
}
