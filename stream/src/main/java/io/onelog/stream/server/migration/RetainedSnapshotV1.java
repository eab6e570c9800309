package io.onelog.stream.server.migration;

import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.WireReader;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.Publication;
import io.onelog.stream.record.BatchValidator;
import io.onelog.stream.server.retained.RetainedChange.Update;
import io.onelog.stream.server.retained.RetainedMessage;
import io.onelog.stream.server.retained.RetainedPart;
import io.onelog.stream.server.retained.RetainedTable.Policy;
import io.onelog.stream.server.retained.RetainedTable.Stored;
import io.onelog.stream.server.retained.StoredMessageCodec;

/** Reads a {@link RetainedTable} as version 0.1.0 stored it. */
public final class RetainedSnapshotV1 {
  private static final RecordCodec<Stored> STORED_CODEC = RecordCodec.of(Stored.class);
  private static final RecordCodec<Policy> POLICY_CODEC = RecordCodec.of(Policy.class);

  private RetainedSnapshotV1() {}

  /**
   * Fills the empty {@code retained} from a snapshot, all of which is committed by the time it is
   * used. Its records are in {@link RecordCodec} encoding.
   *
   * <pre>
   * unsigned varint count, Stored in topic order
   * unsigned varint count, Stored and Policy of each uncommitted change
   * </pre>
   */
  public static void readSnapshot(
      WireReader input, RetainedPart retained, RetainedTopicsV1 topics) {
    for (int count = input.readLength(); count > 0; count--) {
      Stored stored = STORED_CODEC.read(input);
      if (retained.getTable().hasMessage(stored.topic())) {
        throw new DecodeException("the snapshot repeats topic=" + stored.topic());
      }
      retained.restoreChange(
          topics.convertChange(
              new Update(limitUserProperties(stored), Policy.UNLIMITED, Publication.NO_CLIENT)));
    }
    for (int count = input.readLength(); count > 0; count--) {
      retained.restoreChange(
          topics.convertChange(
              new Update(
                  limitUserProperties(STORED_CODEC.read(input)),
                  POLICY_CODEC.read(input),
                  Publication.NO_CLIENT)));
    }
  }

  /** Leaves out the user properties that {@link RecordDecoder} does not decode. */
  private static Stored limitUserProperties(Stored stored) {
    int maxCount = BatchValidator.MAX_HEADERS_PER_RECORD;
    if (stored.encoded().length <= maxCount) {
      return stored;
    }
    RetainedMessage retained = StoredMessageCodec.decodeMessage(stored);
    MqttMessage message = retained.message();
    MqttMessage limited =
        message.withProperties(message.properties().withFirstUserProperties(maxCount));
    return StoredMessageCodec.encodeMessage(
        new RetainedMessage(retained.offset(), retained.expiryStartMs(), limited),
        stored.sizeBytes());
  }
}
