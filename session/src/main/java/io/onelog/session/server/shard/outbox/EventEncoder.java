package io.onelog.session.server.shard.outbox;

import static io.onelog.core.codec.ClusterVersion.V3;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireWriter;
import io.onelog.session.SharedFilter;
import io.onelog.session.protocol.DeliveryResult;
import io.onelog.session.server.state.EventQueue;
import io.onelog.session.server.state.OutboxEvent;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Encodes events as the records that docs/concepts/events.md specifies. Users' programs rely on
 * every name.
 */
public final class EventEncoder {
  private static final byte[] OUTCOME = JsonWriter.encodeName("outcome");
  private static final byte[] STREAM = JsonWriter.encodeName("stream");
  private static final byte[] SHARD = JsonWriter.encodeName("shard");
  private static final byte[] OFFSET = JsonWriter.encodeName("offset");
  private static final byte[] CLIENT_ID = JsonWriter.encodeName("client_id");
  private static final byte[] CORRELATION_DATA = JsonWriter.encodeName("correlation_data");
  private static final byte[] PUBLISHED_AT_MS = JsonWriter.encodeName("published_at_ms");
  private static final byte[] EXPIRES_AT_MS = JsonWriter.encodeName("expires_at_ms");
  private static final byte[] TIME_MS = JsonWriter.encodeName("time_ms");
  private static final byte[] EVENT = JsonWriter.encodeName("event");
  private static final byte[] SESSION_PRESENT = JsonWriter.encodeName("session_present");
  private static final byte[] GATEWAY = JsonWriter.encodeName("gateway");
  private static final byte[] REASON = JsonWriter.encodeName("reason");
  private static final byte[] REASON_CODE = JsonWriter.encodeName("reason_code");
  private static final byte[] END_OFFSET = JsonWriter.encodeName("end_offset");
  private static final byte[] FILTER = JsonWriter.encodeName("filter");
  private static final byte[] COUNT = JsonWriter.encodeName("count");
  private static final byte[] FIRST_TIME_MS = JsonWriter.encodeName("first_time_ms");
  private static final byte[] CONNECTION_ID = JsonWriter.encodeName("connection_id");
  private static final byte[] TEXT = JsonWriter.encodeName("text");
  private static final byte[] BASE64 = JsonWriter.encodeName("base64");

  /** A number and not null, because programs compute with the shard and the offset. */
  private static final int UNKNOWN_POSITION = -1;

  private final JsonWriter json = new JsonWriter();
  private final WireWriter body = new WireWriter();

  /** Returns the command whose details belong in {@code event}, if there is one. */
  static OutboxEvent.@Nullable CommandReference findCommand(OutboxEvent event) {
    return switch (event) {
      case OutboxEvent.Outcome outcome -> outcome.command();
      case OutboxEvent.Unmatched unmatched -> unmatched.command();
      default -> null;
    };
  }

  /**
   * Returns the key, value and headers.
   *
   * @param details those of {@link #findCommand}
   * @param isPositionKnown false if an outcome's shard and offset are not those of a record
   */
  @Since(V3)
  byte[] encodeBody(
      EventQueue.Id queue,
      OutboxEvent event,
      OutboxEvent.@Nullable CommandDetails details,
      boolean isPositionKnown) {
    json.clear();
    json.startObject();
    if (queue != EventQueue.Id.PRESENCE && event instanceof OutboxEvent.Gap) {
      json.writeName(OUTCOME).writeString("gap");
    }
    byte[] key = writeFields(json, event, isPositionKnown);
    if (findCommand(event) != null) {
      writeDetails(json, details == null ? new OutboxEvent.CommandDetails(0, 0, null) : details);
    }
    json.writeName(TIME_MS).writeNumber(event.timeMs());
    json.endObject();
    body.clear().setClusterVersion(V3);
    if (key == null) {
      body.writeVarint(-1);
    } else {
      body.writeVarint(key.length).writeRaw(key);
    }
    ByteBuffer value = json.getView();
    return body.writeVarint(value.remaining()).writeRaw(value).writeVarint(0).toByteArray();
  }

  /** Returns the record's key. */
  private static byte @Nullable [] writeFields(
      JsonWriter json, OutboxEvent event, boolean isPositionKnown) {
    return switch (event) {
      case OutboxEvent.Connected connected -> {
        json.writeName(EVENT).writeString("connected");
        json.writeName(SESSION_PRESENT).writeBoolean(connected.isSessionPresent());
        json.writeName(GATEWAY).writeNumber(connected.gatewayNodeId());
        yield writeConnection(json, connected.clientId(), connected.connectionEpoch());
      }
      case OutboxEvent.Disconnected disconnected -> {
        json.writeName(EVENT).writeString("disconnected");
        json.writeName(REASON).writeString(formatReason(disconnected.reason()));
        yield writeConnection(json, disconnected.clientId(), disconnected.connectionEpoch());
      }
      case OutboxEvent.SessionEnded ended -> {
        json.writeName(EVENT).writeString("session_ended");
        yield writeConnection(json, ended.clientId(), ended.connectionEpoch());
      }
      case OutboxEvent.Outcome outcome -> {
        writeOutcome(json, outcome.result(), outcome.mayBeSent());
        if (outcome.result() == DeliveryResult.REJECTED) {
          json.writeName(REASON_CODE).writeNumber(outcome.reasonCode());
        }
        if (isPositionKnown) {
          writeCommand(json, outcome.command());
        } else {
          json.writeName(STREAM).writeString(outcome.command().streamName());
          json.writeName(SHARD).writeNumber(UNKNOWN_POSITION);
          json.writeName(OFFSET).writeNumber(UNKNOWN_POSITION);
        }
        yield writeClientId(json, outcome.clientId());
      }
      case OutboxEvent.RangeOutcome range -> {
        writeOutcome(json, range.result(), false);
        writeCommand(json, range.first());
        json.writeName(END_OFFSET).writeNumber(range.endOffset());
        json.writeName(FILTER).writeString(range.filter());
        yield writeClientId(json, range.clientId());
      }
      case OutboxEvent.Unmatched unmatched -> {
        writeOutcome(json, DeliveryResult.NO_SUBSCRIBER, false);
        writeCommand(json, unmatched.command());
        json.writeName(CLIENT_ID).writeNull();
        yield unmatched.key();
      }
      case OutboxEvent.Gap gap -> {
        json.writeName(EVENT).writeString("gap");
        json.writeName(COUNT).writeNumber(gap.count());
        json.writeName(FIRST_TIME_MS).writeNumber(gap.firstTimeMs());
        yield null;
      }
    };
  }

  private static void writeOutcome(JsonWriter json, DeliveryResult result, boolean mayBeSent) {
    String outcome =
        switch (result) {
          case ACKNOWLEDGED -> "delivered";
          case NO_SUBSCRIBER -> "no_subscriber";
          case QOS_0 -> "unconfirmed";
          case REJECTED -> "dropped";
          case EXPIRED -> mayBeSent ? "unconfirmed" : "expired";
          default -> mayBeSent ? "unconfirmed" : "dropped";
        };
    json.writeName(OUTCOME).writeString(outcome);
    if (outcome.equals("unconfirmed") || outcome.equals("dropped")) {
      json.writeName(REASON).writeString(formatReason(result));
    }
  }

  private static String formatReason(Enum<?> reason) {
    return reason.name().toLowerCase(Locale.ROOT);
  }

  private static byte @Nullable [] writeConnection(
      JsonWriter json, String clientId, long connectionEpoch) {
    // An epoch can exceed the integers of a JSON parser.
    json.writeName(CONNECTION_ID).writeString(Long.toString(connectionEpoch));
    return writeClientId(json, clientId);
  }

  private static byte @Nullable [] writeClientId(JsonWriter json, @Nullable String clientId) {
    if (clientId == null) {
      json.writeName(CLIENT_ID).writeNull();
      return null;
    }
    String name =
        clientId.startsWith(SharedFilter.GROUP_ID_PREFIX)
            ? clientId.substring(SharedFilter.GROUP_ID_PREFIX.length())
            : clientId;
    json.writeName(CLIENT_ID).writeString(name);
    return name.getBytes(UTF_8);
  }

  private static void writeCommand(JsonWriter json, OutboxEvent.CommandReference command) {
    json.writeName(STREAM).writeString(command.streamName());
    json.writeName(SHARD).writeNumber(command.source().index());
    json.writeName(OFFSET).writeNumber(command.offset());
  }

  private static void writeDetails(JsonWriter json, OutboxEvent.CommandDetails details) {
    byte[] correlationData = details.correlationData();
    json.writeName(CORRELATION_DATA);
    if (correlationData == null) {
      json.writeNull();
    } else {
      String text = new String(correlationData, UTF_8);
      json.startObject();
      if (Arrays.equals(text.getBytes(UTF_8), correlationData)) {
        json.writeName(TEXT).writeString(text);
      } else {
        json.writeName(BASE64).writeString(Base64.getEncoder().encodeToString(correlationData));
      }
      json.endObject();
    }
    writeOptionalTime(json, PUBLISHED_AT_MS, details.publishedAtMs());
    writeOptionalTime(json, EXPIRES_AT_MS, details.expiresAtMs());
  }

  private static void writeOptionalTime(JsonWriter json, byte[] name, long timeMs) {
    json.writeName(name);
    if (timeMs == 0) {
      json.writeNull();
    } else {
      json.writeNumber(timeMs);
    }
  }
}
