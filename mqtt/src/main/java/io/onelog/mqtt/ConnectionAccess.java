package io.onelog.mqtt;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.StreamKind;
import io.onelog.security.Permissions;
import io.onelog.security.Principal;
import io.onelog.security.device.JwtResult;
import io.onelog.stream.record.Slice;
import org.jspecify.annotations.Nullable;

/** What the login of a connection allows, and for how long. */
record ConnectionAccess(@Nullable Permissions permissions, JwtResult.@Nullable Accepted token) {
  /** Applies until the client is authenticated, and on a listener that does not authenticate. */
  static final ConnectionAccess UNCHECKED = new ConnectionAccess(null, null);

  boolean isDevice() {
    return permissions != null && permissions.getPrincipal() instanceof Principal.Device;
  }

  boolean canPublish(int streamId, Slice topic) {
    return permissions == null
        ? !StreamKind.fromStreamId(streamId).holdsEvents()
        : permissions.canPublish(streamId, topic);
  }

  /** Closes {@code connection} if its user's login has changed, or no rule allows its client id. */
  void checkLogin(GatewayContext context, MqttConnection connection) {
    if (permissions != null && !permissions.canConnect()) {
      connection.close(CloseCause.ACCESS_CHANGED);
    }
    checkToken(context, connection, context.loop.getMonotonicNanos());
  }

  /** Closes {@code connection} if its token is no longer valid, and returns when it expires. */
  long checkToken(GatewayContext context, MqttConnection connection, long nowNanos) {
    if (token == null) {
      return Long.MAX_VALUE;
    }
    long remainingNanos = requireNonNull(context.authenticator).computeRemainingNanos(token);
    if (remainingNanos == 0) {
      connection.close(CloseCause.TOKEN_EXPIRED);
    }
    return nowNanos + remainingNanos;
  }
}
