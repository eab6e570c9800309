package io.onelog.stream.client;

import java.time.Duration;

/**
 * Limits of the clients of one endpoint.
 *
 * @param maxBatchInterval the limit of the time between two frames to an endpoint, which {@link
 *     BatchingDelays} sets. The first frame after an idle period is not delayed.
 * @param resendTimeout how long a shard may leave operations unanswered before they are resent
 * @param minRetryBackoff the delay after a first refusal; it doubles with each further one
 * @param maxRetryBackoff the greatest delay after a refusal
 * @param frameBytes the size at which a frame is sent and the next one begins
 * @param maxRecordBytes the largest encoded key, value and headers of one publish
 * @param maxShardBufferBytes the unanswered bytes at which one shard has no capacity
 * @param maxBufferBytes the unanswered bytes of all shards at which each is limited to an equal
 *     share of this value, so that a stalled shard does not block the others
 * @param inFlightBytesPerNode the most unanswered bytes that all gateways together send per storage
 *     node; see {@link InFlightLimit}
 * @param minInFlightBytesPerNode what they may send however slowly the cluster commits
 */
public record PublishConfig(
    Duration maxBatchInterval,
    Duration resendTimeout,
    Duration minRetryBackoff,
    Duration maxRetryBackoff,
    int frameBytes,
    int maxRecordBytes,
    int maxShardBufferBytes,
    int maxBufferBytes,
    int inFlightBytesPerNode,
    int minInFlightBytesPerNode) {

  public static final PublishConfig DEFAULT =
      new PublishConfig(
          Duration.ofMillis(10),
          Duration.ofSeconds(1),
          Duration.ofMillis(2),
          Duration.ofMillis(100),
          256 << 10,
          2 << 20,
          4 << 20,
          16 << 20,
          4 << 20,
          1 << 20);

  public PublishConfig withInFlightBytesPerNode(int bytes) {
    return new PublishConfig(
        maxBatchInterval,
        resendTimeout,
        minRetryBackoff,
        maxRetryBackoff,
        frameBytes,
        maxRecordBytes,
        maxShardBufferBytes,
        maxBufferBytes,
        bytes,
        bytes);
  }

  public PublishConfig withSizes(int newFrameBytes, int shardBufferBytes, int bufferBytes) {
    return new PublishConfig(
        maxBatchInterval,
        resendTimeout,
        minRetryBackoff,
        maxRetryBackoff,
        newFrameBytes,
        maxRecordBytes,
        shardBufferBytes,
        bufferBytes,
        inFlightBytesPerNode,
        minInFlightBytesPerNode);
  }
}
