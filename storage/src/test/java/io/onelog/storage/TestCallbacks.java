package io.onelog.storage;

import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Turns the outcomes of reads and writes into values. */
public final class TestCallbacks {
  public sealed interface ReadResult {}

  public record Entries(ByteBuffer bytes) implements ReadResult {}

  public record NotFound() implements ReadResult {}

  public record Damaged(long firstIndex, long lastIndex) implements ReadResult {}

  private TestCallbacks() {}

  public static ReadCallback adaptRead(Consumer<ReadResult> consumer) {
    return new ReadCallback() {
      @Override
      public void onEntries(ByteBuffer entries) {
        consumer.accept(new Entries(ByteBuffer.allocate(entries.remaining()).put(entries).flip()));
      }

      @Override
      public void onNotFound() {
        consumer.accept(new NotFound());
      }

      @Override
      public void onDamaged(long firstIndex, long lastIndex) {
        consumer.accept(new Damaged(firstIndex, lastIndex));
      }
    };
  }

  public static WriteCallback adaptWrite(Consumer<Boolean> consumer) {
    return new WriteCallback() {
      @Override
      public void onAppended(ByteBuffer entries) {
        consumer.accept(true);
      }

      @Override
      public void onRejected() {
        consumer.accept(false);
      }
    };
  }
}
