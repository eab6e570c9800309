package io.onelog.stream.server.shard;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.time.ClusterClock;
import io.onelog.metadata.BatchConfig;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.StreamInfo;
import io.onelog.stream.mapping.ProducedRecordCheck;
import io.onelog.stream.mapping.TopicResolver;
import io.onelog.stream.record.BatchConverter;
import io.onelog.stream.record.BatchValidator;
import io.onelog.stream.record.Compressor;
import io.onelog.stream.record.Decompressor;
import io.onelog.stream.record.InvalidBatchException;
import io.onelog.stream.record.RecordBatch;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Checks, decompresses and converts the batches of Kafka producers. It uses no loop and no shard,
 * so it runs on any thread, one call at a time.
 */
public final class ProducedBatchValidator {
  private final MutableMetadataView view = new MutableMetadataView();
  private final TopicResolver resolver = new TopicResolver(view);
  private final RecordSizeCheck sizeCheck = new RecordSizeCheck(view);
  private final BatchValidator validator;
  private final BatchConverter converter;
  private final ClusterClock clock;
  private final long maxTimestampLeadMillis;

  ProducedBatchValidator(
      ShardConfig config,
      ClusterClock clock,
      Decompressor decompressor,
      Compressor compressor,
      int maxDecompressedBytes) {
    this.clock = clock;
    this.maxTimestampLeadMillis = config.maxTimestampLead().toMillis();
    this.validator =
        new BatchValidator(
            decompressor,
            BatchConfig.MAX_LARGE_BATCH_BYTES,
            Math.min(maxDecompressedBytes, config.maxDecompressedBytes()));
    this.converter = new BatchConverter(decompressor, compressor);
  }

  /**
   * Validates the remaining bytes of {@code sent} as exactly one v2 batch. The result refers to
   * those bytes.
   *
   * @param image must hold the stream of {@code shardId}
   */
  public ProducedBatch validateBatch(ClusterMetadata image, ShardId shardId, ByteBuffer sent) {
    view.publish(image);
    StreamInfo stream = requireNonNull(image.getStream(shardId.streamId()));
    BatchConfig format = stream.config().batches();
    ProducedRecordCheck recordCheck = new ProducedRecordCheck(resolver, stream, shardId.index());
    recordCheck.startBatch(stream.config().cleanup().isCompacted(), clock.getEarliestMillis());
    long timestampLimit =
        format.useLogAppendTime()
            ? Long.MAX_VALUE
            : clock.getLatestMillis() + maxTimestampLeadMillis;
    long maxTimestamp = RecordBatch.NO_TIMESTAMP;
    ByteBuffer converted = sent;
    InvalidBatchException error = null;
    InvalidBatchException duplicateError = null;
    try {
      maxTimestamp = validator.validate(sent, timestampLimit, sizeCheck.andThen(recordCheck));
      converted = convertCodec(sent, format);
    } catch (InvalidBatchException e) {
      error = e;
      duplicateError = e.getRecordErrors().isEmpty() ? e : findDuplicateError(sent, recordCheck);
    }
    return new ProducedBatch(
        shardId,
        image,
        sent,
        converted,
        stream.config().messageExpiryStart(),
        recordCheck.getExpiredRecordCount(),
        maxTimestamp,
        recordCheck.getFingerprint(),
        recordCheck.hasRetainedRecord(),
        recordCheck.getMovedRecordId(),

        /* isOnlyBatch= */ false,
        /* isPublish= */ false,
        /* isResent= */ false,
        error,
        duplicateError,
        validator.takeWorkUnits(sent.remaining()),
        /* transaction= */ null,
        /* userName= */ null);
  }

  /** Checks only the format, and completes the fingerprint by which a duplicate is recognized. */
  private @Nullable InvalidBatchException findDuplicateError(
      ByteBuffer sent, ProducedRecordCheck recordCheck) {
    recordCheck.resetFingerprint();
    try {
      validator.validate(sent, Long.MAX_VALUE, recordCheck::addToFingerprint);
      return null;
    } catch (InvalidBatchException e) {
      return e;
    }
  }

  /** The shard sets the append time. */
  private ByteBuffer convertCodec(ByteBuffer sent, BatchConfig format) {
    if (!BatchConverter.changesCodec(sent, format)) {
      return sent;
    }
    return converter.convertToOwnedBatches(
        sent, format.withLogAppendTime(false), RecordBatch.NO_TIMESTAMP);
  }
}
