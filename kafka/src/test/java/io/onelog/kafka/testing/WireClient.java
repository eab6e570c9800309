package io.onelog.kafka.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/** One simulated connection that sends requests and checks that responses arrive in order. */
public final class WireClient implements ConnectionHandler {
  private final Simulator simulator;
  private final Deque<Call<?>> calls = new ArrayDeque<>();
  private Connection connection;
  private int nextCorrelationId;
  private byte[] rawResponse;
  private boolean expectsRawResponse;
  private boolean closed;

  /** A request whose response may be outstanding. */
  public final class Call<T extends ApiMessage> {
    private final RequestHeader header;
    private T response;

    private Call(RequestHeader header) {
      this.header = header;
    }

    public boolean isDone() {
      return response != null;
    }

    /** Runs the simulation until the response has arrived. */
    public T awaitResponse() {
      simulator.runUntil(this::isDone, KafkaCluster.TIMEOUT);
      return response;
    }

    @SuppressWarnings("unchecked") // The caller names the response type of its request.
    private void readResponse(ByteBuffer frame) {
      ResponseHeader received =
          ResponseHeader.parse(frame, header.toResponseHeader().headerVersion());
      assertThat(received.correlationId()).isEqualTo(header.correlationId());
      response = (T) header.apiKey().messageType.newResponse();
      response.read(new ByteBufferAccessor(frame), header.apiVersion());
      assertThat(frame.remaining()).isZero();
    }
  }

  WireClient(Simulator simulator, SimulatedProcess process, HostPort address) {
    this.simulator = simulator;
    process
        .getNetwork()
        .connect(
            address,
            connected -> {
              connection = connected;
              return this;
            },
            failure -> closed = true);
    simulator.runUntil(() -> connection != null || closed, KafkaCluster.TIMEOUT);
  }

  /** Encodes a whole frame, with its size. */
  public static ByteBuffer encodeFrame(ApiMessage request, int version, int correlationId) {
    RequestHeader header = createHeader(request, version, correlationId);
    ByteBuffer bytes =
        RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
    return ByteBuffer.allocate(Integer.BYTES + bytes.remaining())
        .putInt(bytes.remaining())
        .put(bytes)
        .flip();
  }

  public <T extends ApiMessage> Call<T> send(ApiMessage request, int version) {
    Call<T> call = expectResponse(request, version);
    sendBytes(encodeFrame(request, version, call.header.correlationId()));
    return call;
  }

  public <T extends ApiMessage> T call(ApiMessage request, int version) {
    return this.<T>send(request, version).awaitResponse();
  }

  /** Expects the response to a request that the caller sends as bytes, numbered from 0. */
  public <T extends ApiMessage> Call<T> expectResponse(ApiMessage request, int version) {
    Call<T> call = new Call<>(createHeader(request, version, nextCorrelationId++));
    calls.addLast(call);
    return call;
  }

  /** Sends a frame without a header, and returns the answering frame, or null after a close. */
  public byte[] exchangeRawFrame(byte[] frame) {
    rawResponse = null;
    sendBytes(
        ByteBuffer.allocate(Integer.BYTES + frame.length).putInt(frame.length).put(frame).flip());
    expectsRawResponse = true;
    simulator.runUntil(() -> rawResponse != null || closed, KafkaCluster.TIMEOUT);
    expectsRawResponse = false;
    return rawResponse;
  }

  public void sendBytes(ByteBuffer bytes) {
    connection.write(bytes);
  }

  public void setReadEnabled(boolean enabled) {
    connection.setReadEnabled(enabled);
  }

  public boolean isClosed() {
    return closed;
  }

  /** Closes the connection after its queued bytes have been sent. */
  public void closeGracefully() {
    connection.close();
  }

  public void close() {
    connection.abort();
  }

  @Override
  public void onData(ByteBuffer data) {
    while (data.remaining() >= Integer.BYTES
        && data.remaining() - Integer.BYTES >= data.getInt(data.position())) {
      byte[] frame = new byte[data.getInt()];
      data.get(frame);
      if (expectsRawResponse) {
        rawResponse = frame;
      } else {
        calls.removeFirst().readResponse(ByteBuffer.wrap(frame));
      }
    }
  }

  @Override
  public void onClosed() {
    closed = true;
  }

  private static RequestHeader createHeader(ApiMessage request, int version, int correlationId) {
    return new RequestHeader(
        ApiKeys.forId(request.apiKey()), (short) version, "test", correlationId);
  }
}
