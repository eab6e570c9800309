package io.onelog.simulation.client.kafka;

import static java.util.Objects.requireNonNull;

import io.onelog.core.HostPort;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.cluster.ClusterShape;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.jspecify.annotations.Nullable;

/** Pipelined requests to one broker. A timeout or a broken socket fails all that are unanswered. */
final class BrokerConnection implements ConnectionHandler {
  private record Call(
      RequestHeader header,
      ApiMessage request,
      ByteBuffer frame,
      Cancellable timeout,
      Consumer<ApiMessage> onResponse,
      Runnable onFailure) {}

  private static final Duration NEGOTIATION_TIMEOUT = Duration.ofSeconds(30);

  private final ClientContext context;
  private final int port;
  private final Deque<Call> calls = new ArrayDeque<>();
  private @Nullable Connection socket;
  private int nextCorrelationId;
  private boolean isNegotiated;
  private boolean closed;

  BrokerConnection(ClientContext context, int nodeId) {
    this.context = context;
    this.port = context.location().getPort();
    HostPort address = new HostPort(ClusterShape.getHostName(nodeId), port);
    context.process().getNetwork().connect(address, this::onConnected, _ -> close());
    sendRequest(
        new ApiVersionsRequestData(), 0, NEGOTIATION_TIMEOUT, _ -> onNegotiated(), () -> {});
  }

  int getPort() {
    return port;
  }

  boolean isClosed() {
    return closed;
  }

  /** Later calls exactly one of the callbacks. */
  void sendRequest(
      ApiMessage request,
      int version,
      Duration timeout,
      Consumer<ApiMessage> onResponse,
      Runnable onFailure) {
    RequestHeader header =
        new RequestHeader(
            ApiKeys.forId(request.apiKey()), (short) version, context.name(), nextCorrelationId++);
    ByteBuffer bytes =
        RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
    ByteBuffer frame =
        ByteBuffer.allocate(Integer.BYTES + bytes.remaining())
            .putInt(bytes.remaining())
            .put(bytes)
            .flip();
    calls.add(
        new Call(
            header,
            request,
            frame,
            context.process().schedule(timeout, this::close),
            onResponse,
            onFailure));
    if (isNegotiated) {
      requireNonNull(socket).write(frame);
    }
  }

  void close() {
    closed = true;
    if (socket != null) {
      socket.abort();
    }
    while (!calls.isEmpty()) {
      Call call = calls.remove();
      call.timeout().cancel();
      call.onFailure().run();
    }
  }

  @Override
  public void onData(ByteBuffer data) {
    while (!closed
        && data.remaining() >= Integer.BYTES
        && data.remaining() - Integer.BYTES >= data.getInt(data.position())) {
      int length = data.getInt();
      // The records of a Fetch response refer to this copy, so they outlast the call.
      ByteBuffer frame = ByteBuffer.allocate(length);
      data.get(frame.array());
      Call call = calls.remove();
      call.timeout().cancel();
      RequestHeader header = call.header();
      int correlationId =
          ResponseHeader.parse(frame, header.toResponseHeader().headerVersion()).correlationId();
      if (correlationId != header.correlationId()) {
        context.reportInvalidResponse("correlationId=" + correlationId + " answers " + header);
      }
      ApiMessage response = header.apiKey().messageType.newResponse();
      response.read(new ByteBufferAccessor(frame), header.apiVersion());
      if (call.request() instanceof FetchRequestData fetch) {
        String problem =
            FetchShapeCheck.findProblem(fetch, header.apiVersion(), (FetchResponseData) response);
        if (problem != null) {
          context.reportInvalidResponse(problem);
        }
      }
      call.onResponse().accept(response);
    }
  }

  @Override
  public void onClosed() {
    close();
  }

  private ConnectionHandler onConnected(Connection connected) {
    socket = connected;
    if (closed) {
      connected.abort();
    } else {
      connected.write(calls.element().frame());
    }
    return this;
  }

  /** Like every stock client, this one sends nothing else before ApiVersions is answered. */
  private void onNegotiated() {
    isNegotiated = true;
    calls.forEach(call -> requireNonNull(socket).write(call.frame()));
  }
}
