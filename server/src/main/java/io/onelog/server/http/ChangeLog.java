package io.onelog.server.http;

import io.onelog.security.AuditLog;
import io.onelog.server.http.ApiException.Code;

/** Logs who changed what through the API. A body may hold a secret, and is never logged. */
final class ChangeLog {
  private ChangeLog() {}

  /** Calls the handler of {@code route}, and logs a change that was or may have been made. */
  static Object callHandler(Routes.Route route, String rawPath, ApiRequest request) {
    Object result;
    try {
      result = route.handler().handleRequest(request);
    } catch (RuntimeException e) {
      if (!(e instanceof ApiException refusal) || refusal.getCode() == Code.TIMEOUT) {
        logChange(route, rawPath, request, "may have applied");
      } else if (refusal.getCode() == Code.PENDING) {
        logChange(route, rawPath, request, "applied, pending enforcement,");
      }
      throw e;
    }
    logChange(route, rawPath, request, "applied");
    return result;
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
