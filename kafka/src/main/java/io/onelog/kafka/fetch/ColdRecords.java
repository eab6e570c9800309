package io.onelog.kafka.fetch;

import io.onelog.core.net.Connection;
import io.onelog.core.net.OutputBufferPool;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The one copy of a partition's batches between a disk read and the socket. It is in pooled direct
 * buffers, and continues on the heap once the pool is exhausted.
 */
final class ColdRecords {
  private final OutputBufferPool pool;
  private final List<OutputBufferPool.Lease> leases = new ArrayList<>();
  private final List<ByteBuffer> heapBuffers = new ArrayList<>();

  ColdRecords(OutputBufferPool pool) {
    this.pool = pool;
  }

  /** Copies and consumes {@code batches}. */
  void appendBatches(ByteBuffer batches) {
    while (batches.hasRemaining() && heapBuffers.isEmpty() && makeRoom()) {
      ByteBuffer target = leases.getLast().getBuffer();
      int length = Math.min(target.remaining(), batches.remaining());
      target.put(batches.slice(batches.position(), length));
      batches.position(batches.position() + length);
    }
    if (batches.hasRemaining()) {
      heapBuffers.add(ByteBuffer.allocate(batches.remaining()).put(batches).flip());
    }
  }

  /** Lends the batches to {@code output}, and then discards them. */
  void writeTo(Consumer<ByteBuffer> output) {
    leases.forEach(lease -> output.accept(lease.getBuffer().flip()));
    heapBuffers.forEach(output);
    discard();
  }

  /** Hands the batches over to {@code connection}. */
  void transferTo(Connection connection) {
    for (OutputBufferPool.Lease lease : leases) {
      lease.getBuffer().flip();
      connection.transfer(lease);
    }
    leases.clear();
    writeTo(connection::write);
  }

  void discard() {
    leases.forEach(OutputBufferPool.Lease::release);
    leases.clear();
    heapBuffers.clear();
  }

  private boolean makeRoom() {
    if (!leases.isEmpty() && leases.getLast().getBuffer().hasRemaining()) {
      return true;
    }
    OutputBufferPool.Lease lease = pool.tryAcquire();
    return lease != null && leases.add(lease);
  }
}
