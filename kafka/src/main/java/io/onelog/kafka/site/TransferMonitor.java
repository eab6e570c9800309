package io.onelog.kafka.site;

import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.TopicDirectory;
import io.onelog.kafka.protocol.RequestOrigin;
import io.onelog.metadata.StreamInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;

/**
 * Measures how long the network takes for the Fetch responses of one I/O loop's site ports. The
 * time for which a consumer does not read is not counted. Only connections with large responses are
 * sampled, so a loop without any has no timer.
 */
final class TransferMonitor {
  /**
   * The measurements of one window.
   *
   * @param transferNanos for each sampled connection, the mean time to send a response
   */
  record Report(List<Long> transferNanos, Map<ShardId, Long> bytesByShard) {}

  /** It divides no pacing interval, so the samples cover all phases of those. */
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(23);

  private static final int SAMPLES_PER_WINDOW = 44;
  private static final int MIN_RESPONSE_BYTES = 64 << 10;
  private static final int MAX_CONNECTION_COUNT = 32;

  private static final class Transfers {
    int responseCount;
    int inFlightSampleCount;
    boolean isLargeResponsePending;
    boolean hasLargeResponse;
  }

  private final EventLoop loop;
  private final TopicDirectory directory;
  private final Consumer<Report> listener;
  private final Map<RequestOrigin, Transfers> transfersByConnection = new LinkedHashMap<>();
  private Map<ShardId, Long> bytesByShard = new HashMap<>();
  private int sampleCount;

  /** {@code listener} gets a report after each window, and an empty one when the sampling ends. */
  TransferMonitor(EventLoop loop, TopicDirectory directory, Consumer<Report> listener) {
    this.loop = loop;
    this.directory = directory;
    this.listener = listener;
  }

  /** Call it before {@code response} is written to {@code connection}. */
  void recordResponse(RequestOrigin connection, FetchResponseData response) {
    boolean isLarge = measureRecords(response) >= MIN_RESPONSE_BYTES;
    Transfers transfers = transfersByConnection.get(connection);
    if (transfers == null && isLarge && transfersByConnection.size() < MAX_CONNECTION_COUNT) {
      if (transfersByConnection.isEmpty()) {
        loop.schedule(SAMPLE_INTERVAL, this::takeSample);
      }
      transfers = new Transfers();
      transfersByConnection.put(connection, transfers);
    }
    if (transfers != null) {
      transfers.responseCount++;
      transfers.isLargeResponsePending = isLarge;
      transfers.hasLargeResponse |= isLarge;
    }
    if (isLarge && !transfersByConnection.isEmpty()) {
      response.responses().forEach(this::addShardBytes);
    }
  }

  private static long measureRecords(FetchResponseData response) {
    long sizeBytes = 0;
    for (FetchableTopicResponse topic : response.responses()) {
      for (PartitionData result : topic.partitions()) {
        sizeBytes += result.records().sizeInBytes();
      }
    }
    return sizeBytes;
  }

  private void addShardBytes(FetchableTopicResponse topic) {
    StreamInfo stream =
        topic.topic().isEmpty()
            ? directory.findStream(topic.topicId())
            : directory.findStream(topic.topic());
    for (PartitionData result : topic.partitions()) {
      long sizeBytes = result.records().sizeInBytes();
      if (stream != null && sizeBytes > 0) {
        bytesByShard.merge(new ShardId(stream.id(), result.partitionIndex()), sizeBytes, Long::sum);
      }
    }
  }

  /** A late sample counts as one interval, so a pause of this process is no slow transfer. */
  private void takeSample() {
    transfersByConnection.forEach(
        (connection, transfers) -> {
          if (transfers.isLargeResponsePending && connection.hasOutputInFlight()) {
            transfers.inFlightSampleCount++;
          }
        });
    if (++sampleCount == SAMPLES_PER_WINDOW) {
      endWindow();
    }
    if (!transfersByConnection.isEmpty()) {
      loop.schedule(SAMPLE_INTERVAL, this::takeSample);
    }
  }

  private void endWindow() {
    transfersByConnection
        .values()
        .removeIf(transfers -> !transfers.hasLargeResponse && transfers.inFlightSampleCount == 0);
    listener.accept(
        new Report(
            transfersByConnection.values().stream()
                .map(
                    transfers ->
                        SAMPLE_INTERVAL.toNanos()
                            * transfers.inFlightSampleCount
                            / Math.max(1, transfers.responseCount))
                .toList(),
            bytesByShard));
    for (Transfers transfers : transfersByConnection.values()) {
      transfers.responseCount = 0;
      transfers.inFlightSampleCount = 0;
      transfers.hasLargeResponse = false;
    }
    bytesByShard = new HashMap<>();
    sampleCount = 0;
  }
}
