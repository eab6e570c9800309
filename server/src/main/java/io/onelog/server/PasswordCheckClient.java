package io.onelog.server;

import io.onelog.core.loop.EventLoop;
import io.onelog.security.StoredKeyVerifier;
import io.onelog.server.PasswordCheckServer.Reply;
import io.onelog.server.PasswordCheckServer.Request;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Has the {@link PasswordCheckServer} of other nodes verify a gateway's passwords. It asks them in
 * turn, so it needs any one of them and no quorum. The authenticators bound the pending checks.
 */
final class PasswordCheckClient implements StoredKeyVerifier {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_ATTEMPT_COUNT = 20;

  private final EventLoop loop;
  private final Messenger messenger;
  private final Supplier<List<Integer>> serverIdSupplier;
  private final Map<Long, Consumer<Verdict>> callbacks = new HashMap<>();

  /** Call it on {@code loop}, on which {@code serverIdSupplier} runs too. */
  PasswordCheckClient(
      EventLoop loop, Messenger messenger, Supplier<List<Integer>> serverIdSupplier) {
    this.loop = loop;
    this.messenger = messenger;
    this.serverIdSupplier = serverIdSupplier;
    messenger.register(
        Reply.class,
        (_, reply) ->
            completeCheck(reply.requestId(), reply.isValid() ? Verdict.VALID : Verdict.INVALID));
  }

  @Override
  public void verifyKey(
      String name, long loginVersion, String storedKey, Consumer<Verdict> callback) {
    loop.execute(
        () -> {
          Request request = new Request(loop.getRandom().nextLong(), name, loginVersion, storedKey);
          callbacks.put(request.requestId(), callback);
          sendAttempt(request, 0);
        });
  }

  private void sendAttempt(Request request, int attemptIndex) {
    if (attemptIndex == MAX_ATTEMPT_COUNT) {
      completeCheck(request.requestId(), Verdict.UNKNOWN);
    } else if (callbacks.containsKey(request.requestId())) {
      List<Integer> serverIds = serverIdSupplier.get();
      if (!serverIds.isEmpty()) {
        messenger.send(Endpoint.ofNode(serverIds.get(attemptIndex % serverIds.size())), request);
      }
      loop.schedule(RETRY_INTERVAL, () -> sendAttempt(request, attemptIndex + 1));
    }
  }

  private void completeCheck(long requestId, Verdict verdict) {
    Consumer<Verdict> callback = callbacks.remove(requestId);
    if (callback != null) {
      callback.accept(verdict);
    }
  }
}
