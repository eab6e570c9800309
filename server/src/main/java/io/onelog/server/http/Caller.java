package io.onelog.server.http;

/**
 * An authenticated client. Thread-safe. A console login keeps one for hours, so every method
 * answers from the current users and rules.
 */
public interface Caller {
  /** The caller on a listener without authentication, who may do everything. */
  Caller ANONYMOUS =
      new Caller() {
        @Override
        public String getName() {
          return "anonymous";
        }

        @Override
        public boolean isValid() {
          return true;
        }

        @Override
        public boolean isAllowed(Permission permission, String resource) {
          return true;
        }
      };

  String getName();

  /** Returns false once the user has been deleted or its credential is no longer valid. */
  boolean isValid();

  /**
   * Decides any permission but {@code NONE} and {@code AUTHENTICATED}.
   *
   * @param resource the name of a stream, group or client; empty for all of them
   */
  boolean isAllowed(Permission permission, String resource);

  /** Returns whether a denial by {@link #isAllowed} may be final. */
  default boolean isUpToDate() {
    return true;
  }
}
