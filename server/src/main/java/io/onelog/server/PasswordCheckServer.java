package io.onelog.server;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.access.ScramCredential;
import io.onelog.metadata.access.User;
import io.onelog.security.Scram;
import io.onelog.transport.Endpoint;
import io.onelog.transport.GatewayMessage;
import io.onelog.transport.Message;
import io.onelog.transport.Messenger;
import io.onelog.transport.TokenBucket;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells gateways whether a password that they have hashed is right. The hash stays on the gateway,
 * so a flood of logins costs this node only comparisons. Confined to the main loop.
 */
final class PasswordCheckServer {
  /** Above what a gateway's hashing thread achieves. It limits the guesses with a stolen key. */
  private static final int MAX_CHECKS_PER_SECOND = 1000;

  /** See {@link io.onelog.security.StoredKeyVerifier}. */
  @Since(ClusterVersion.V4)
  @TypeId(2391)
  record Request(long requestId, String name, long loginVersion, String storedKey)
      implements GatewayMessage {}

  /** Sent only by a node that has the request's {@code loginVersion}. */
  @Since(ClusterVersion.V4)
  @TypeId(2392)
  record Reply(long requestId, boolean isValid) implements Message {}

  private final EventLoop loop;
  private final Messenger messenger;
  private final MetadataView view;
  private final Map<Integer, TokenBucket> tokensByNodeId = new HashMap<>();

  PasswordCheckServer(EventLoop loop, Messenger messenger, MetadataView view) {
    this.loop = loop;
    this.messenger = messenger;
    this.view = view;
  }

  void start() {
    messenger.register(Request.class, this::handleRequest);
  }

  private void handleRequest(Endpoint sender, Request request) {
    User user = view.getMetadata().getAccessControl().getUser(request.name());
    if (view.getMetadata().getMembership().upgrade().isActive(ClusterVersion.V4)
        && request.loginVersion() == (user == null ? 0 : user.loginVersion())
        && tokensByNodeId
            .computeIfAbsent(sender.nodeId(), _ -> new TokenBucket(MAX_CHECKS_PER_SECOND))
            .tryAcquire(loop.getMonotonicNanos())) {
      List<ScramCredential> credentials = user == null ? List.of() : user.login().credentials();
      boolean isValid =
          !credentials.isEmpty()
              && Scram.verifyStoredKey(credentials.getFirst(), request.storedKey());
      messenger.send(sender, new Reply(request.requestId(), isValid));
    }
  }
}
