package io.onelog.session.protocol;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterSettings;
import io.onelog.session.ConnectOptions;
import io.onelog.session.Subscription;
import io.onelog.session.Will;
import io.onelog.stream.mapping.MqttMessage;
import org.jspecify.annotations.Nullable;

/**
 * Checks the values that a session shard stores on trust. A gateway's MQTT decoder keeps them in
 * range. Any other value could stop the shard's leader, and from the log also each later one.
 */
final class RequestRanges {
  /** The limit of a string or of binary data in MQTT. A character takes at least one byte. */
  private static final int MAX_FIELD_LENGTH = 65_535;

  private static final int MAX_QOS = 2;

  private RequestRanges() {}

  static boolean isInRange(SessionRequest request) {
    return switch (request) {
      case SessionRequest.Connect connect -> isInRange(connect.options());
      case SessionRequest.Subscribe subscribe ->
          subscribe.subscriptions().stream().allMatch(RequestRanges::isInRange);
      case SessionRequest.UseShard use -> isInRange(use.shard());
      default -> true;
    };
  }

  private static boolean isInRange(ConnectOptions options) {
    return isField(options.clientId())
        && isField(options.login().principal().name())
        && (options.will() == null || isInRange(options.will()));
  }

  private static boolean isInRange(Will will) {
    MqttMessage message = will.message();
    return isQos(message.qos())
        && isField(message.topic())
        && message.payload().length <= MAX_FIELD_LENGTH
        && isField(message.properties().contentType())
        && isField(message.properties().responseTopic())
        && message.properties().userProperties().stream()
            .allMatch(property -> isField(property.name()) && isField(property.value()));
  }

  private static boolean isInRange(Subscription subscription) {
    return isQos(subscription.qos()) && isField(subscription.filter());
  }

  private static boolean isInRange(ShardId shard) {
    return shard.streamId() >= 0
        && shard.index() >= 0
        && shard.index() < ClusterSettings.MAX_SHARDS_PER_STREAM;
  }

  private static boolean isQos(int qos) {
    return qos >= 0 && qos <= MAX_QOS;
  }

  private static boolean isField(@Nullable String text) {
    return text == null || text.length() <= MAX_FIELD_LENGTH;
  }
}
