package io.onelog.kafka.protocol;

import io.onelog.core.loop.EventLoop;
import io.onelog.stream.protocol.TransactionalWrite;
import java.time.Duration;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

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
  private long closeDeadlineNanos = Long.MIN_VALUE / 2;
  private boolean followsSilence;
  private boolean hasDiscardedProduce;

  /** The latest silence of the connection, which is null once a response has followed it. */
  private TransactionalWrite.@Nullable Silence silence;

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
      long nowMs = loop.getClock().getTimeMillis();
      long silenceMs = Duration.ofNanos(nowNanos - request.getEarliestSendNanos()).toMillis();
      silence = new TransactionalWrite.Silence(nowMs - silenceMs, nowMs);
    } else if (request.getEarliestSendNanos() > closeDeadlineNanos - CLOSE_TIMEOUT.toNanos()) {
      silence = null;
    }
    lastRequestNanos = nowNanos;
    if (hasDiscardedProduce && !(body instanceof ProduceRequestData data && data.acks() == 0)) {
      request.complete();
      return;
    }
    if (isUnfencedTransactionRequest(body, request.getVersion())) {
      checkUnfencedWrite(
          request,
          dispatcher,
          () -> request.closeConnection(KafkaCloseReason.ABANDONED_REQUEST, "an unfenced write"));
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
   * connection. It may then have repeated {@code request}, which is the latest to have been
   * admitted, and sent later ones, and no epoch or sequence would tell.
   *
   * <p>Otherwise it runs {@code discarder}, which must complete {@code request}. Of the
   * connection's remaining requests, only those with {@code acks=0} are then executed, since their
   * producer repeats nothing.
   */
  public void admitUnfencedProduce(KafkaRequest request, Runnable dispatcher, Runnable discarder) {
    checkUnfencedWrite(
        request,
        dispatcher,
        () -> {
          hasDiscardedProduce = true;
          request.getConnection().recordAbandonment("an unfenced write");
          discarder.run();
        });
  }

  private void checkUnfencedWrite(KafkaRequest request, Runnable dispatcher, Runnable discarder) {
    KafkaConnection connection = request.getConnection();
    if (connection.isAbandoned()) {
      discarder.run();
    } else if (followsSilence && connection.hasOneStartedRequest()) {
      Runnable suspensionEnd = request.suspendConnection();
      request.addMemoryBytes(request.getFrameBytes());
      request.checkAbandoned(
          request.getLoop(),
          isAbandoned -> {
            request.addMemoryBytes(-request.getFrameBytes());
            (isAbandoned ? discarder : dispatcher).run();
            suspensionEnd.run();
          });
    } else {
      dispatcher.run();
    }
  }

  /** Returns whether the latest request may have been sent before a timeout of its client. */
  public boolean followsSilence() {
    return followsSilence;
  }

  /** Returns the silence that the latest request, or one pipelined before it, has ended. */
  public TransactionalWrite.@Nullable Silence getSilence() {
    return silence;
  }

  /**
   * Returns whether a request whose newest record has {@code timestampMs} was sent too recently for
   * its client to have timed out. TCP delivers a late request as it does one whose client has
   * closed without awaiting the response, so only its content separates the two.
   */
  public static boolean isRecent(long timestampMs, long nowMs) {
    return timestampMs > nowMs - MIN_SILENCE.toMillis()
        && timestampMs < nowMs + MIN_SILENCE.toMillis();
  }

  /**
   * Returns whether a late {@code body} would join or begin a later transaction of its epoch, or
   * fence the producer that has repeated it.
   */
  public static boolean isUnfencedTransactionRequest(ApiMessage body, int version) {
    return body instanceof AddPartitionsToTxnRequestData
        || body instanceof AddOffsetsToTxnRequestData
        || (body instanceof InitProducerIdRequestData init && init.transactionalId() != null)
        || (body instanceof TxnOffsetCommitRequestData
            && version < FIRST_FENCED_TXN_OFFSET_COMMIT_VERSION);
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
