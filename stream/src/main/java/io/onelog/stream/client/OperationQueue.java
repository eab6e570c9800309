package io.onelog.stream.client;

import static io.onelog.stream.client.OperationStore.NO_SLOT;

import io.onelog.core.codec.VersionGate;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.protocol.WriteOperation;
import io.onelog.stream.protocol.WriteOperationType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The numbered operations of one channel that have no outcome yet: first the sent ones, then the
 * unsent ones. It is a linked list of slots in an {@link OperationStore}. {@link Channel} extends
 * it because a second object would be a second cache miss per reading.
 */
class OperationQueue {
  /** A longer run probably comes from one connection. */
  private static final int MAX_COLLECTED_COUNT = 16;

  private final OperationStore store;
  private int firstSlot = NO_SLOT;
  private int unsentSlot = NO_SLOT;
  private int lastSlot = NO_SLOT;
  private long firstSequence;
  private int sentCount;
  private int operationCount;
  private int sentBytes;
  private int sizeBytes;

  OperationQueue(OperationStore store) {
    this.store = store;
  }

  /** Returns the output for the next operation, which {@link #addOperation} adds. */
  final WireWriter startOperation() {
    return store.startOperation();
  }

  final void addOperation(PublishListener listener, int token) {
    addSlot(store.finishOperation(listener, token));
  }

  /**
   * Makes the oldest operation the newest one of {@code target}, which has the same store. Its
   * record gets {@code newBody}, unless that is null.
   */
  final void moveFirstTo(
      OperationQueue target, byte @Nullable [] newBody, VersionGate versionGate) {
    int slot = removeFirstSlot();
    target.addSlot(newBody == null ? slot : store.replaceBody(versionGate, slot, newBody));
  }

  private void addSlot(int slot) {
    store.linkSlot(isEmpty() ? NO_SLOT : lastSlot, slot);
    lastSlot = slot;
    if (isEmpty()) {
      firstSlot = lastSlot;
    }
    if (!hasUnsentOperation()) {
      unsentSlot = lastSlot;
    }
    operationCount++;
    sizeBytes += store.getLength(lastSlot);
  }

  /**
   * Removes the oldest operation, sent or not, then calls its listener, which may add operations.
   */
  final void completeFirst(PublishOutcome outcome) {
    store.completeOperation(removeFirstSlot(), outcome);
  }

  private int removeFirstSlot() {
    int slot = firstSlot;
    firstSlot = store.getNextSlot(slot);
    firstSequence++;
    operationCount--;
    sizeBytes -= store.getLength(slot);
    if (sentCount == 0) {
      unsentSlot = firstSlot;
    } else {
      sentCount--;
      sentBytes -= store.getLength(slot);
    }
    return slot;
  }

  /** Returns the size of the most unsent operations within {@code maxBytes}; at least one. */
  final int measureUnsentRun(int maxBytes) {
    if (sizeBytes - sentBytes <= maxBytes) {
      return sizeBytes - sentBytes;
    }
    int runBytes = 0;
    int slot = unsentSlot;
    do {
      runBytes += store.getLength(slot);
      slot = store.getNextSlot(slot);
    } while (slot != NO_SLOT && runBytes + store.getLength(slot) <= maxBytes);
    return runBytes;
  }

  /**
   * Appends the run that {@link #measureUnsentRun} found to {@code output}, and marks it as sent.
   */
  final void writeUnsentRun(int runBytes, WireWriter output) {
    int endBytes = sentBytes + runBytes;
    while (sentBytes < endBytes) {
      store.copyOperation(unsentSlot, output);
      sentCount++;
      sentBytes += store.getLength(unsentSlot);
      unsentSlot = store.getNextSlot(unsentSlot);
    }
  }

  /**
   * Passes the listeners of the first few operations below {@code endSequence} to {@code target}.
   */
  final void collectListeners(long endSequence, List<PublishListener> target) {
    int slot = firstSlot;
    long count =
        Math.min(endSequence - firstSequence, Math.min(operationCount, MAX_COLLECTED_COUNT));
    for (; count > 0; count--) {
      target.add(store.getListener(slot));
      slot = store.getNextSlot(slot);
    }
  }

  final void markPublishesCancelled() {
    int slot = firstSlot;
    for (int index = 0; index < operationCount; index++) {
      if (WriteOperationType.fromCode(store.getFirstByte(slot)).isPublish()) {
        store.setFirstByte(slot, WriteOperationType.PUBLISH_CANCELLED.getCode());
      }
      slot = store.getNextSlot(slot);
    }
  }

  final void markAllUnsent() {
    unsentSlot = firstSlot;
    sentCount = 0;
    sentBytes = 0;
  }

  final boolean isEmpty() {
    return operationCount == 0;
  }

  final boolean hasUnsentOperation() {
    return sentCount < operationCount;
  }

  final WriteOperationType getFirstType() {
    return WriteOperationType.fromCode(store.getFirstByte(firstSlot));
  }

  final WriteOperation readFirstOperation() {
    return store.readOperation(firstSlot);
  }

  final PublishListener getFirstListener() {
    return store.getListener(firstSlot);
  }

  final long getFirstSequence() {
    return firstSequence;
  }

  /** Returns the sequence of the first unsent operation. */
  final long getSendSequence() {
    return firstSequence + sentCount;
  }

  final long getEndSequence() {
    return firstSequence + operationCount;
  }

  final int getSentBytes() {
    return sentBytes;
  }

  final int getSizeBytes() {
    return sizeBytes;
  }
}
