package io.onelog.stream.server.retained;

import java.util.Iterator;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A committed change that removes or archives any number of messages, a few at a time. Applying the
 * change again to a table with some of its effect gives the same result, so a snapshot may be taken
 * between two steps. See journal/3915-retained-removal-undivided.md.
 */
final class SlicedRemoval {
  private final Iterator<Runnable> steps;
  private final Runnable lastStep;

  /** {@code items} may be lazy, so the table must get no other change meanwhile. */
  <T> SlicedRemoval(Stream<T> items, Consumer<T> action, Runnable lastStep) {
    steps = items.<Runnable>map(item -> () -> action.accept(item)).iterator();
    this.lastStep = lastStep;
  }

  /** Handles one message, or completes the change and returns false. */
  boolean runStep() {
    boolean hasStep = steps.hasNext();
    (hasStep ? steps.next() : lastStep).run();
    return hasStep;
  }

  /** Runs all remaining steps. */
  void complete() {
    steps.forEachRemaining(Runnable::run);
    lastStep.run();
  }
}
