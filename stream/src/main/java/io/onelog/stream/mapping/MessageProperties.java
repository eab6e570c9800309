package io.onelog.stream.mapping;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The MQTT 5 properties that a broker forwards with a message.
 *
 * @param utf8Payload the Payload Format Indicator
 * @param expirySeconds the Message Expiry Interval, or {@link #NO_EXPIRY}. A {@link TimedMessage}
 *     has its start.
 * @param publisherId marks the publishing session for no-local subscriptions, or is {@link
 *     #NO_PUBLISHER}. It is never sent to a device.
 */
public record MessageProperties(
    boolean utf8Payload,
    long expirySeconds,
    @Nullable String contentType,
    @Nullable String responseTopic,
    byte @Nullable [] correlationData,
    List<UserProperty> userProperties,
    long publisherId) {
  /** Leaves room for the {@code mqtt.*} headers within the header limit of a record. */
  public static final int MAX_USER_PROPERTIES = 1000;

  public static final long NO_EXPIRY = -1;
  public static final long NO_PUBLISHER = 0;
  public static final MessageProperties NONE =
      new MessageProperties(false, NO_EXPIRY, null, null, null, List.of(), NO_PUBLISHER);

  /** Returns whether a PUBLISH or will with these properties must be refused. */
  public boolean hasTooManyUserProperties() {
    return userProperties.size() > MAX_USER_PROPERTIES;
  }

  public MessageProperties withExpirySeconds(long seconds) {
    return new MessageProperties(
        utf8Payload,
        seconds,
        contentType,
        responseTopic,
        correlationData,
        userProperties,
        publisherId);
  }

  public MessageProperties withFirstUserProperties(int maxCount) {
    return new MessageProperties(
        utf8Payload,
        expirySeconds,
        contentType,
        responseTopic,
        correlationData,
        userProperties.stream().limit(maxCount).toList(),
        publisherId);
  }

  public MessageProperties withPublisherId(long id) {
    return new MessageProperties(
        utf8Payload,
        expirySeconds,
        contentType,
        responseTopic,
        correlationData,
        userProperties,
        id);
  }
}
