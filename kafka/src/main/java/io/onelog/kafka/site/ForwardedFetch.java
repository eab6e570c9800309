package io.onelog.kafka.site;

import io.onelog.kafka.protocol.KafkaConnectionState;
import io.onelog.kafka.protocol.KafkaRequest;
import java.time.Duration;
import java.util.function.Consumer;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * The part of one Fetch that other nodes serve. As with a local read, a batch that exceeds the
 * request's allowance of memory needs a reservation. Without one it is dropped, and fetched again
 * once the connection has its turn. Confined to the connection's loop.
 */
final class ForwardedFetch {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** The size of the batch that a connection waits for, or 0. It outlasts a request. */
  private static final class RefusedBatch implements KafkaConnectionState.Attachment {
    private int sizeBytes;
  }

  private final SiteRouter router;
  private final KafkaRequest request;
  private final FetchRequestData body;
  private final Consumer<FetchResponseData> callback;
  private final RefusedBatch refused;
  private final long deadlineNanos;

  ForwardedFetch(
      SiteRouter router,
      KafkaRequest request,
      FetchRequestData body,
      Consumer<FetchResponseData> callback) {
    this.router = router;
    this.request = request;
    this.body = body;
    this.callback = callback;
    refused = request.getClientState().getAttachment(RefusedBatch.class, RefusedBatch::new);
    deadlineNanos = getNowNanos() + Duration.ofMillis(Math.max(0, body.maxWaitMs())).toNanos();
  }

  /** At the deadline it fetches in any case, for the errors and the other partitions' records. */
  void start() {
    if (request.isClosed() || tryAdmit(refused.sizeBytes) || getNowNanos() >= deadlineNanos) {
      router.forwardFetch(request, body, this::handleResponse);
    } else {
      request.getLoop().schedule(POLL_INTERVAL, this::start);
    }
  }

  private void handleResponse(FetchResponseData response) {
    refused.sizeBytes = 0;
    boolean hasRecords = false;
    for (FetchResponseData.FetchableTopicResponse topic : response.responses()) {
      for (PartitionData result : topic.partitions()) {
        int sizeBytes = result.records().sizeInBytes();
        if (!tryAdmit(sizeBytes)) {
          refused.sizeBytes = Math.max(refused.sizeBytes, sizeBytes);
          result.setRecords(MemoryRecords.EMPTY);
        }
        request.addMemoryBytes(result.records().sizeInBytes());
        hasRecords |= result.records().sizeInBytes() > 0;
      }
    }
    if (refused.sizeBytes == 0
        || hasRecords
        || request.isClosed()
        || getNowNanos() >= deadlineNanos) {
      callback.accept(response);
    } else {
      request.getLoop().schedule(POLL_INTERVAL, this::start);
    }
  }

  private boolean tryAdmit(int sizeBytes) {
    return request.fitsResponseAllowance(sizeBytes)
        || request.tryReserveResponse(sizeBytes, getNowNanos());
  }

  private long getNowNanos() {
    return request.getLoop().getMonotonicNanos();
  }
}
