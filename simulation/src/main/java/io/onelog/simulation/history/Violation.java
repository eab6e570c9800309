package io.onelog.simulation.history;

/** A broken promise. It is an error, so that no handler in the production code can swallow it. */
public final class Violation extends AssertionError {
  public Violation(String checker, String description) {
    super(checker + ": " + description);
  }
}
