package io.onelog.server.http;

import io.onelog.security.AuditLog;
import io.onelog.server.http.ApiException.Code;
import java.util.Optional;

/** Logs who changed what through the API. A body may hold a secret, and is never logged. */
final class ChangeLog {
  private ChangeLog() {}

  /** Calls the handler of {@code route}, and logs a change that was or may have been made. */
  static Object callHandler(Routes.Route route, String rawPath, ApiRequest request) {
    Object result;
    try {
      result = route.handler().handleRequest(request);
    } catch (RuntimeException e) {
      describeFailure(request, e).ifPresent(outcome -> logChange(route, rawPath, request, outcome));
      throw e;
    }
    logChange(route, rawPath, request, "applied");
    return result;
  }

  /**
   * Returns the outcome to log for a request that ended in {@code failure}, unless it had no
   * effect.
   */
  static Optional<String> describeFailure(ApiRequest request, RuntimeException failure) {
    if (!(failure instanceof ApiException refusal)
        || refusal.getCode() == Code.TIMEOUT
        || request.isChangeSent()) {
      return Optional.of("may have applied");
    }
    if (refusal.getCode() == Code.PENDING) {
      return Optional.of("applied, pending enforcement,");
    }
    return request.isChangeStored() ? Optional.of("partly applied") : Optional.empty();
  }

  private static void logChange(
      Routes.Route route, String rawPath, ApiRequest request, String outcome) {
    if (route.isLogged()) {
      String description = request.getChangeDescription();
      AuditLog.logChange(
          request.getCaller().getName(),
          outcome,
          route.method() + " " + rawPath + (description.isEmpty() ? "" : ": " + description));
    }
  }
}
