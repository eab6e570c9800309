package io.onelog.stream.record;

/** A record batch is malformed or breaks a limit. */
public final class InvalidBatchException extends RuntimeException {
  private final ProduceError error;

  public InvalidBatchException(ProduceError error, String message) {
    super(message);
    this.error = error;
  }

  public InvalidBatchException(ProduceError error, String message, Throwable cause) {
    super(message, cause);
    this.error = error;
  }

  public ProduceError getError() {
    return error;
  }
}
