package io.onelog.testkit;

/** Marks the assertion of a test that shows an open bug, which the README's known issues list. */
public final class ExpectedFailure {
  /** Asserts the correct behavior. */
  @FunctionalInterface
  public interface Assertion<E extends Exception> {
    void run() throws E;
  }

  private ExpectedFailure() {}

  /**
   * Returns only if {@code assertion} throws an {@link AssertionError}. Any other exception
   * propagates. A test's set-up belongs before this call, so that its failure fails the test.
   */
  public static <E extends Exception> void expectFailure(String bugName, Assertion<E> assertion)
      throws E {
    try {
      assertion.run();
    } catch (AssertionError expected) {
      return;
    }
    throw new AssertionError(
        "the assertion of open bug '%s' passed: remove expectFailure and the known issue"
            .formatted(bugName));
  }
}
