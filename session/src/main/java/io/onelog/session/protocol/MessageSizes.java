package io.onelog.session.protocol;

import io.onelog.session.Will;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.UserProperty;
import org.jspecify.annotations.Nullable;

/** Estimates of size in memory and on the wire, for the limits on frames, windows and caches. */
public final class MessageSizes {
  /** The allowance for the fixed fields of any request, event or message. */
  public static final int OVERHEAD_BYTES = 64;

  private MessageSizes() {}

  /** Estimates the size of {@code message}. */
  public static int estimateBytes(MqttMessage message) {
    MessageProperties properties = message.properties();
    byte[] correlationData = properties.correlationData();
    int sizeBytes =
        OVERHEAD_BYTES
            + message.topic().length()
            + message.payload().length
            + getLength(properties.contentType())
            + getLength(properties.responseTopic())
            + (correlationData == null ? 0 : correlationData.length);
    for (UserProperty property : properties.userProperties()) {
      sizeBytes += OVERHEAD_BYTES + property.name().length() + property.value().length();
    }
    return sizeBytes;
  }

  /** Estimates the size of {@code request}. */
  public static int estimateBytes(SessionRequest request) {
    return OVERHEAD_BYTES
        + switch (request) {
          case SessionRequest.Connect connect -> {
            Will will = connect.options().will();
            yield connect.options().clientId().length()
                + (will == null ? 0 : estimateBytes(will.message()));
          }
          case SessionRequest.Attach attach ->
              attach.clientId().length()
                  + (attach.inFlightSequences().length
                          + attach.withheldSequences().length
                          + attach.failures().size())
                      * Long.BYTES;
          case SessionRequest.Disconnect disconnect ->
              disconnect.clientId().length() + estimateBytes(disconnect.position());
          case SessionRequest.AllowTakeover allow -> estimateBytes(allow.position());
          case SessionRequest.Subscribe subscribe ->
              subscribe.subscriptions().stream()
                  .mapToInt(subscription -> OVERHEAD_BYTES + subscription.filter().length())
                  .sum();
          case SessionRequest.Unsubscribe unsubscribe ->
              unsubscribe.filters().stream()
                  .mapToInt(filter -> OVERHEAD_BYTES + filter.length())
                  .sum();
          default -> 0;
        };
  }

  private static int estimateBytes(DeliveryPosition position) {
    return position.sentSequences().length * Long.BYTES;
  }

  private static int getLength(@Nullable String text) {
    return text == null ? 0 : text.length();
  }
}
