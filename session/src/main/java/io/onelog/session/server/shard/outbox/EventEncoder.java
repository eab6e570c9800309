package io.onelog.session.server.shard.outbox;

import static io.onelog.core.codec.ClusterVersion.V3;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.WireWriter;
import io.onelog.session.SharedFilter;
import io.onelog.session.protocol.DeliveryResult;
import io.onelog.session.server.state.EventQueue;
import io.onelog.session.server.state.OutboxEvent;
import io.onelog.stream.record.Slice;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Encodes events as the records that docs/events.md specifies. Users' programs rely on every name.
 */
public final class EventEncoder {
  // The names in every outcome are encoded once.
  private static final SerializedString OUTCOME = new SerializedString("outcome");
  private static final SerializedString STREAM = new SerializedString("stream");
  private static final SerializedString SHARD = new SerializedString("shard");
  private static final SerializedString OFFSET = new SerializedString("offset");
  private static final SerializedString CLIENT_ID = new SerializedString("client_id");
  private static final SerializedString CORRELATION_DATA = new SerializedString("correlation_data");
  private static final SerializedString PUBLISHED_AT_MS = new SerializedString("published_at_ms");
  private static final SerializedString EXPIRES_AT_MS = new SerializedString("expires_at_ms");
  private static final SerializedString TIME_MS = new SerializedString("time_ms");

  private final ByteArrayOutputStream value = new ByteArrayOutputStream();
  private final WireWriter body = new WireWriter();
  private final Slice field = new Slice();
  private final JsonGenerator json;

  public EventEncoder() {
    try {
      json = new JsonFactory().createGenerator(value).setRootValueSeparator(null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the command whose details belong in {@code event}, if there is one. */
  static OutboxEvent.@Nullable CommandReference findCommand(OutboxEvent event) {
    return switch (event) {
      case OutboxEvent.Outcome outcome -> outcome.command();
      case OutboxEvent.Unmatched unmatched -> unmatched.command();
      default -> null;
    };
  }

  /** Returns the key, value and headers. {@code details} are those of {@link #findCommand}. */
  @Since(V3)
  byte[] encodeBody(
      EventQueue.Id queue, OutboxEvent event, OutboxEvent.@Nullable CommandDetails details) {
    value.reset();
    byte[] key;
    try {
      json.writeStartObject();
      if (queue == EventQueue.Id.DELIVERIES && event instanceof OutboxEvent.Gap) {
        json.writeFieldName(OUTCOME);
        json.writeString("gap");
      }
      key = writeFields(json, event);
      if (findCommand(event) != null) {
        writeDetails(json, details == null ? new OutboxEvent.CommandDetails(0, 0, null) : details);
      }
      json.writeFieldName(TIME_MS);
      json.writeNumber(event.timeMs());
      json.writeEndObject();
      json.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    (key == null ? field.setNull() : field.wrap(key))
        .writeFieldTo(body.clear().setClusterVersion(V3));
    field.wrap(value.toByteArray()).writeFieldTo(body);
    return body.writeVarint(0).toByteArray();
  }

  /** Returns the record's key. */
  private static byte @Nullable [] writeFields(JsonGenerator json, OutboxEvent event)
      throws IOException {
    return switch (event) {
      case OutboxEvent.Connected connected -> {
        json.writeStringField("event", "connected");
        json.writeBooleanField("session_present", connected.isSessionPresent());
        json.writeNumberField("gateway", connected.gatewayNodeId());
        yield writeConnection(json, connected.clientId(), connected.connectionEpoch());
      }
      case OutboxEvent.Disconnected disconnected -> {
        json.writeStringField("event", "disconnected");
        json.writeStringField("reason", formatReason(disconnected.reason()));
        yield writeConnection(json, disconnected.clientId(), disconnected.connectionEpoch());
      }
      case OutboxEvent.SessionEnded ended -> {
        json.writeStringField("event", "session_ended");
        yield writeConnection(json, ended.clientId(), ended.connectionEpoch());
      }
      case OutboxEvent.Outcome outcome -> {
        writeOutcome(json, outcome.result(), outcome.mayBeSent());
        if (outcome.result() == DeliveryResult.REJECTED) {
          json.writeNumberField("reason_code", outcome.reasonCode());
        }
        writeCommand(json, outcome.command());
        yield writeClientId(json, outcome.clientId());
      }
      case OutboxEvent.RangeOutcome range -> {
        writeOutcome(json, range.result(), false);
        writeCommand(json, range.first());
        json.writeNumberField("end_offset", range.endOffset());
        json.writeStringField("filter", range.filter());
        yield writeClientId(json, range.clientId());
      }
      case OutboxEvent.Unmatched unmatched -> {
        writeOutcome(json, DeliveryResult.NO_SUBSCRIBER, false);
        writeCommand(json, unmatched.command());
        json.writeNullField("client_id");
        yield unmatched.key();
      }
      case OutboxEvent.Gap gap -> {
        json.writeStringField("event", "gap");
        json.writeNumberField("count", gap.count());
        json.writeNumberField("first_time_ms", gap.firstTimeMs());
        yield null;
      }
    };
  }

  private static void writeOutcome(JsonGenerator json, DeliveryResult result, boolean mayBeSent)
      throws IOException {
    String outcome =
        switch (result) {
          case ACKNOWLEDGED -> "delivered";
          case NO_SUBSCRIBER -> "no_subscriber";
          case QOS_0 -> "unconfirmed";
          case REJECTED -> "dropped";
          case EXPIRED -> mayBeSent ? "unconfirmed" : "expired";
          default -> mayBeSent ? "unconfirmed" : "dropped";
        };
    json.writeFieldName(OUTCOME);
    json.writeString(outcome);
    if (outcome.equals("unconfirmed") || outcome.equals("dropped")) {
      json.writeStringField("reason", formatReason(result));
    }
  }

  private static String formatReason(Enum<?> reason) {
    return reason.name().toLowerCase(Locale.ROOT);
  }

  private static byte @Nullable [] writeConnection(
      JsonGenerator json, String clientId, long connectionEpoch) throws IOException {
    // An epoch can exceed the integers of a JSON parser.
    json.writeStringField("connection_id", Long.toString(connectionEpoch));
    return writeClientId(json, clientId);
  }

  private static byte @Nullable [] writeClientId(JsonGenerator json, @Nullable String clientId)
      throws IOException {
    if (clientId == null) {
      json.writeNullField("client_id");
      return null;
    }
    String name =
        clientId.startsWith(SharedFilter.GROUP_ID_PREFIX)
            ? clientId.substring(SharedFilter.GROUP_ID_PREFIX.length())
            : clientId;
    json.writeFieldName(CLIENT_ID);
    json.writeString(name);
    return name.getBytes(UTF_8);
  }

  private static void writeCommand(JsonGenerator json, OutboxEvent.CommandReference command)
      throws IOException {
    json.writeFieldName(STREAM);
    json.writeString(command.streamName());
    json.writeFieldName(SHARD);
    json.writeNumber(command.source().index());
    json.writeFieldName(OFFSET);
    json.writeNumber(command.offset());
  }

  private static void writeDetails(JsonGenerator json, OutboxEvent.CommandDetails details)
      throws IOException {
    byte[] correlationData = details.correlationData();
    json.writeFieldName(CORRELATION_DATA);
    if (correlationData == null) {
      json.writeNull();
    } else {
      String text = new String(correlationData, UTF_8);
      json.writeStartObject();
      if (Arrays.equals(text.getBytes(UTF_8), correlationData)) {
        json.writeStringField("text", text);
      } else {
        json.writeBinaryField("base64", correlationData);
      }
      json.writeEndObject();
    }
    writeOptionalTime(json, PUBLISHED_AT_MS, details.publishedAtMs());
    writeOptionalTime(json, EXPIRES_AT_MS, details.expiresAtMs());
  }

  private static void writeOptionalTime(JsonGenerator json, SerializedString name, long timeMs)
      throws IOException {
    json.writeFieldName(name);
    if (timeMs == 0) {
      json.writeNull();
    } else {
      json.writeNumber(timeMs);
    }
  }
}
