package io.onelog.server.http;

import io.onelog.metadata.CommandResult;

/** Ends a request with an error response. The message is sent to the client. */
public final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The kind of error, which the response names in lower case. */
  public enum Code {
    INVALID_REQUEST(400),
    UNAUTHENTICATED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    METHOD_NOT_ALLOWED(405),
    CONFLICT(409),
    BODY_TOO_LARGE(413),
    UNSUPPORTED_MEDIA_TYPE(415),
    INTERNAL_ERROR(500),
    /** The request had no effect, and may succeed later. */
    UNAVAILABLE(503),
    /** The outcome is unknown. */
    TIMEOUT(504),
    /** The change is committed, but some node has not confirmed that it enforces it. */
    PENDING(504);

    private final int httpStatus;

    Code(int httpStatus) {
      this.httpStatus = httpStatus;
    }

    public int getHttpStatus() {
      return httpStatus;
    }
  }

  /** The JSON body of every error response. */
  public record Body(Code error, String message) {}

  private final Code code;

  public ApiException(Code code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  /** Returns {@code result} if it is a success, and throws the matching error otherwise. */
  public static CommandResult requireSuccess(CommandResult result) {
    if (result.isOk()) {
      return result;
    }
    throw switch (result.status()) {
      case TIMEOUT ->
          new ApiException(
              Code.TIMEOUT, "the controller did not answer; the change may still be applied");
      case OVERLOADED -> new ApiException(Code.UNAVAILABLE, result.message());
      case NOT_FOUND -> new ApiException(Code.NOT_FOUND, result.message());
      case INVALID_NAME, INVALID_SHARD_COUNT, INVALID_CONFIG ->
          new ApiException(Code.INVALID_REQUEST, result.message());
      default -> new ApiException(Code.CONFLICT, result.message());
    };
  }

  public Code getCode() {
    return code;
  }
}
