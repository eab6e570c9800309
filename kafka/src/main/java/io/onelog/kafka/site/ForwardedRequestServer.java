package io.onelog.kafka.site;

import static java.util.Objects.requireNonNull;

import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.AbandonedRequestCheck;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.ForwardedMemory;
import io.onelog.kafka.protocol.KafkaCloseReason;
import io.onelog.kafka.protocol.KafkaConnectionState;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.kafka.protocol.RequestOrigin;
import io.onelog.kafka.protocol.ResponseWriter;
import io.onelog.security.Authorizer;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Lane;
import io.onelog.transport.Message;
import io.onelog.transport.Messenger;
import io.onelog.transport.PeerListener;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.jspecify.annotations.Nullable;

/** Serves the requests that other nodes forward, with the ordinary handlers. On the main loop. */
public final class ForwardedRequestServer implements PeerListener {
  private static final int MAX_REQUEST_COUNT = 16_384;
  private static final int MAX_RESPONSE_BYTES = Messenger.MAX_MESSAGE_BYTES - 1_024;

  /** The memory of a smaller response is released as soon as that is sent. */
  private static final int MIN_CONFIRMED_RESPONSE_BYTES = 4 << 10;

  /** A node that is not registered answers no query. Clients give a request up after this long. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(30);

  private record AttemptKey(int nodeId, long attemptId) {}

  private final EventLoop loop;
  private final ClusterView cluster;
  private final @Nullable RequestForwarder forwarder;
  private final Messenger messenger;
  private final Authorizer authorizer;
  private final List<ApiRegistry> registries;
  private final ForwardedMemory memory;
  private final Map<AttemptKey, RemoteClient> clients = new LinkedHashMap<>();

  /** Each releases the memory of a response that its node has yet to receive. */
  private final Map<AttemptKey, Runnable> releasesByAttempt = new LinkedHashMap<>();

  /**
   * Creates the server.
   *
   * @param forwarder null on a node without site ports, which relays nothing
   * @param registries together offer all APIs that are forwarded
   */
  public ForwardedRequestServer(
      EventLoop loop,
      ClusterView cluster,
      @Nullable RequestForwarder forwarder,
      Authorizer authorizer,
      List<ApiRegistry> registries,
      ForwardedMemory memory) {
    this.memory = memory;
    this.loop = loop;
    this.cluster = cluster;
    this.forwarder = forwarder;
    this.messenger = cluster.getMessenger();
    this.authorizer = authorizer;
    this.registries = registries;
    cluster.registerRequestHandler(ForwardedRequest.class, this::startRequest);
    messenger.register(ForwardedRequest.ClientStatus.class, this::handleClientStatus);
    messenger.addListener(this);
  }

  @Override
  public void onDisconnected(Endpoint peer) {
    abandonClients(peer, Lane.LIVE);
  }

  @Override
  public void onBulkDisconnected(Endpoint peer) {
    abandonClients(peer, Lane.BULK);
  }

  /** The sender may not know of the loss, so it is told. */
  private void abandonClients(Endpoint peer, Lane lane) {
    releasesByAttempt.keySet().stream()
        .filter(key -> peer.equals(Endpoint.ofNode(key.nodeId())))
        .toList()
        .forEach(this::releaseResponse);
    for (RemoteClient client : List.copyOf(clients.values())) {
      if (client.sender.equals(peer) && client.lane == lane) {
        client.refuseRequest();
      }
    }
  }

  private void startRequest(Endpoint sender, ForwardedRequest message) {
    RemoteClient client = new RemoteClient(sender, message);
    if (clients.size() >= MAX_REQUEST_COUNT) {
      client.refuseRequest();
      return;
    }
    ApiKeys api = ApiKeys.forId(message.apiKey());
    ApiMessage body = api.messageType.newRequest();
    body.read(new ByteBufferAccessor(message.body()), message.apiVersion());
    ApiRegistry registry =
        registries.stream().filter(candidate -> candidate.hasApi(api)).findFirst().orElseThrow();
    clients.put(client.key, client);
    Runnable handler = () -> registry.handleForwardedRequest(client.request, body);
    if (message.targetId() != cluster.getNodeId()) {
      relayRequest(client, body, message.targetId());
    } else if (AbandonedRequestCheck.isDestructive(body)
        || AbandonedRequestCheck.isUnfencedTransactionRequest(body, message.apiVersion())) {
      // This process may have been paused, long after the client has given up.
      client.checkAbandoned(
          isAbandoned -> {
            if (!isAbandoned) {
              handler.run();
            }
          });
    } else {
      handler.run();
    }
  }

  /**
   * Makes one attempt. Only the first node repeats a request, since it orders the client's commits.
   */
  private void relayRequest(RemoteClient client, ApiMessage body, int targetId) {
    if (forwarder == null || !cluster.ensureConnected(targetId)) {
      client.refuseRequest();
      return;
    }
    forwarder.forwardRequest(
        client.request,
        body,
        targetId,
        targetId,
        response -> {
          if (response == null) {
            client.refuseRequest();
          } else {
            client.request.respond(response.data());
          }
        });
  }

  private void handleClientStatus(Endpoint sender, ForwardedRequest.ClientStatus status) {
    AttemptKey key = new AttemptKey(sender.nodeId(), status.attemptId());
    releaseResponse(key);
    RemoteClient client = clients.get(key);
    if (client != null && status.isAbandoned()) {
      client.markClosed();
    } else if (client != null && !client.statusWaiters.isEmpty()) {
      client.statusWaiters.remove().accept(false);
    }
  }

  /** Returns the release, which holds no record of the response. */
  private Runnable scheduleRelease(AttemptKey key, ForwardedMemory.Account account) {
    Cancellable timer = loop.schedule(CONFIRMATION_TIMEOUT, () -> releaseResponse(key));
    return () -> {
      timer.cancel();
      account.close();
    };
  }

  private void releaseResponse(AttemptKey key) {
    Runnable release = releasesByAttempt.remove(key);
    if (release != null) {
      release.run();
    }
  }

  /** Stands for the client's connection, for one request. */
  private final class RemoteClient implements RequestOrigin {
    final Endpoint sender;
    final AttemptKey key;
    final Lane lane;
    final KafkaRequest request;
    final Queue<Consumer<Boolean>> statusWaiters = new ArrayDeque<>(0);
    private final ForwardedMemory.Account account = memory.openAccount();
    private final String host;
    private final KafkaConnectionState state;
    private final long earliestSendNanos;
    private volatile boolean isClosed;

    RemoteClient(Endpoint sender, ForwardedRequest message) {
      this.sender = sender;
      key = new AttemptKey(sender.nodeId(), message.attemptId());
      lane = ForwardedRequest.getLane(message.apiKey());
      host = message.clientHost();
      state =
          new KafkaConnectionState(message.origin().connectionId(), loop.getMonotonicNanos(), null);
      state.setAcceptedAtVersion(message.origin().version());
      earliestSendNanos = loop.getMonotonicNanos() - message.ageNanos();
      RequestHeaderData header =
          new RequestHeaderData()
              .setRequestApiKey(message.apiKey())
              .setRequestApiVersion(message.apiVersion())
              .setClientId(message.clientId());
      request =
          new KafkaRequest(
              this,
              header,
              authorizer.getPermissions(message.principal()),
              message.body().remaining(),
              0,
              0);
    }

    void sendMessage(Message message) {
      if (!isClosed) {
        messenger.send(sender, lane, message);
      }
    }

    void refuseRequest() {
      sendMessage(new ForwardedRequest.Refusal(key.attemptId(), null));
      markClosed();
    }

    void markClosed() {
      if (!isClosed) {
        isClosed = true;
        clients.remove(key);
        if (!releasesByAttempt.containsKey(key)) {
          account.close();
        }
        request.notifyClosed();
        while (!statusWaiters.isEmpty()) {
          statusWaiters.remove().accept(true);
        }
      }
    }

    @Override
    public EventLoop getLoop() {
      return loop;
    }

    @Override
    public String getRemoteHost() {
      return host;
    }

    @Override
    public KafkaConnectionState getClientState() {
      return state;
    }

    @Override
    public long getEarliestSendNanos() {
      return earliestSendNanos;
    }

    @Override
    public boolean isClosed() {
      return isClosed;
    }

    @Override
    public boolean isAbandoned() {
      return isClosed;
    }

    @Override
    public void checkAbandoned(Consumer<Boolean> callback) {
      if (isClosed) {
        callback.accept(true);
      } else {
        statusWaiters.add(callback);
        sendMessage(new ForwardedRequest.ClientQuery(key.attemptId()));
      }
    }

    @Override
    public void addRequestBytes(int addedBytes) {
      account.addBytes(addedBytes);
    }

    @Override
    public boolean tryReserveResponse(int batchBytes, long nowNanos) {
      return account.tryReserve(batchBytes, nowNanos);
    }

    @Override
    public int getResponseAllowanceBytes() {
      return memory.getResponseAllowanceBytes();
    }

    @Override
    public void writeCompletedResponses() {
      ByteBuffer body;
      try {
        body =
            ResponseWriter.encodeBody(requireNonNull(request.getResponse()), request.getVersion());
      } catch (RuntimeException e) {
        // A value that the request's version cannot represent.
        close(KafkaCloseReason.UNENCODABLE_RESPONSE, e.toString());
        return;
      }
      if (body.remaining() > MAX_RESPONSE_BYTES) {
        close(KafkaCloseReason.UNENCODABLE_RESPONSE, "responseBytes=" + body.remaining());
        return;
      }
      boolean needsConfirmation =
          !isClosed && lane == Lane.BULK && body.remaining() >= MIN_CONFIRMED_RESPONSE_BYTES;
      sendMessage(new ForwardedRequest.Response(key.attemptId(), body));
      if (needsConfirmation) {
        awaitConfirmation();
      }
      markClosed();
    }

    /** The query follows the response in its lane, so its answer shows that both have arrived. */
    private void awaitConfirmation() {
      sendMessage(new ForwardedRequest.ClientQuery(key.attemptId()));
      releasesByAttempt.put(key, scheduleRelease(key, account));
    }

    @Override
    public void close(KafkaCloseReason reason, String detail) {
      sendMessage(new ForwardedRequest.Refusal(key.attemptId(), reason + ": " + detail));
      markClosed();
    }
  }
}
