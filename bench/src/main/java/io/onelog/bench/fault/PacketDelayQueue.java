package io.onelog.bench.fault;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.onelog.core.os.NativeFunction;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;

/**
 * Accepts the packets of one netfilter queue after a fixed delay. They stay in the kernel, so the
 * cost does not depend on their size. The formats are those of {@code nfnetlink_queue.h}.
 */
final class PacketDelayQueue implements AutoCloseable {
  private static final NativeFunction SOCKET =
      new NativeFunction("socket", List.of(JAVA_INT, JAVA_INT, JAVA_INT));
  private static final NativeFunction SETSOCKOPT =
      new NativeFunction("setsockopt", List.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));
  private static final NativeFunction SEND =
      new NativeFunction("send", List.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
  private static final NativeFunction RECV =
      new NativeFunction("recv", List.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
  private static final NativeFunction CLOSE = new NativeFunction("close", List.of(JAVA_INT));

  private static final int AF_NETLINK = 16;
  private static final int SOCK_RAW_CLOEXEC = 0x80003;
  private static final int NETLINK_NETFILTER = 12;
  private static final int SOL_SOCKET = 1;
  private static final int SO_RCVBUF = 8;
  private static final int MSG_DONTWAIT = 0x40;
  private static final short NLM_F_REQUEST = 1;
  private static final short NFQNL_MSG_PACKET = 0x300;
  private static final short NFQNL_MSG_CONFIG = 0x302;
  private static final short NFQNL_MSG_VERDICT_BATCH = 0x303;
  private static final int NFQA_VERDICT_HDR = 2;
  private static final int NFQA_CFG_CMD = 1;
  private static final int NFQA_CFG_PARAMS = 2;
  private static final int NFQA_CFG_QUEUE_MAXLEN = 3;
  private static final int NFQA_CFG_MASK = 4;
  private static final int NFQA_CFG_FLAGS = 5;
  private static final int NFQNL_CFG_CMD_BIND = 1 << 24;
  private static final int NFQNL_COPY_META = 1 << 24;
  private static final int NFQA_CFG_F_GSO = 4;
  private static final int NF_ACCEPT = 1;
  private static final int TYPE_OFFSET = 4;
  private static final int PACKET_ID_OFFSET = 24;

  private static final int MAX_QUEUED_PACKETS = 1 << 20;
  private static final int RECEIVE_BUFFER_BYTES = 64 << 20;
  private static final int MAX_PACKETS_PER_BATCH = 64;
  private static final long POLL_INTERVAL_NANOS = 250_000;

  private record Batch(long dueNanos, int lastPacketId) {}

  private final short queueNumber;
  private final long delayNanos;
  private final int descriptor;
  private final MemorySegment memory = Arena.ofAuto().allocate(4096);
  private final ByteBuffer buffer = memory.asByteBuffer();
  private final Queue<Batch> batches = new ArrayDeque<>();
  private final Thread thread;

  PacketDelayQueue(int queueNumber, Duration delay) throws IOException {
    this.queueNumber = (short) queueNumber;
    // On average, a packet waits half an interval for each of the two polls that handle it.
    delayNanos = delay.toNanos() - POLL_INTERVAL_NANOS;
    descriptor = SOCKET.call(AF_NETLINK, SOCK_RAW_CLOEXEC, NETLINK_NETFILTER);
    memory.set(JAVA_INT, 0, RECEIVE_BUFFER_BYTES);
    SETSOCKOPT.call(descriptor, SOL_SOCKET, SO_RCVBUF, memory, Integer.BYTES);
    beginMessage(NFQNL_MSG_CONFIG);
    putAttribute(NFQA_CFG_CMD, NFQNL_CFG_CMD_BIND);
    putAttribute(NFQA_CFG_PARAMS, 0, NFQNL_COPY_META);
    putAttribute(NFQA_CFG_QUEUE_MAXLEN, MAX_QUEUED_PACKETS);
    putAttribute(NFQA_CFG_MASK, NFQA_CFG_F_GSO);
    putAttribute(NFQA_CFG_FLAGS, NFQA_CFG_F_GSO);
    // The kernel answers only with an error.
    if (!sendMessage() || receiveMessage()) {
      throw new IOException("cannot bind to netfilter queue " + queueNumber);
    }
    thread =
        Thread.ofPlatform().daemon().name("packet-delay-" + queueNumber).start(this::delayPackets);
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void delayPackets() {
    while (!Thread.currentThread().isInterrupted()) {
      int packetCount = receiveBatch();
      while (!batches.isEmpty() && System.nanoTime() - batches.element().dueNanos() >= 0) {
        beginMessage(NFQNL_MSG_VERDICT_BATCH);
        putAttribute(NFQA_VERDICT_HDR, NF_ACCEPT, batches.remove().lastPacketId());
        sendMessage();
      }
      if (packetCount < MAX_PACKETS_PER_BATCH) {
        LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      }
    }
    CLOSE.call(descriptor);
  }

  /** Returns the number of packets that have arrived. */
  private int receiveBatch() {
    int packetCount = 0;
    int lastPacketId = 0;
    while (packetCount < MAX_PACKETS_PER_BATCH && receiveMessage()) {
      if (buffer.order(ByteOrder.nativeOrder()).getShort(TYPE_OFFSET) == NFQNL_MSG_PACKET) {
        lastPacketId = buffer.order(ByteOrder.BIG_ENDIAN).getInt(PACKET_ID_OFFSET);
        packetCount++;
      }
    }
    if (packetCount > 0) {
      batches.add(new Batch(System.nanoTime() + delayNanos, lastPacketId));
    }
    return packetCount;
  }

  private void beginMessage(short type) {
    buffer.clear().order(ByteOrder.nativeOrder());
    buffer.putInt(0).putShort(type).putShort(NLM_F_REQUEST).putLong(0);
    buffer.order(ByteOrder.BIG_ENDIAN).putShort((short) 0).putShort(queueNumber);
  }

  private void putAttribute(int type, int... values) {
    buffer
        .order(ByteOrder.nativeOrder())
        .putShort((short) (Integer.BYTES * (1 + values.length)))
        .putShort((short) type);
    buffer.order(ByteOrder.BIG_ENDIAN);
    for (int value : values) {
      buffer.putInt(value);
    }
  }

  private boolean sendMessage() {
    buffer.order(ByteOrder.nativeOrder()).putInt(0, buffer.position());
    return SEND.call(descriptor, memory, (long) buffer.position(), 0) > 0;
  }

  private boolean receiveMessage() {
    return RECV.call(descriptor, memory, memory.byteSize(), MSG_DONTWAIT) > 0;
  }
}
