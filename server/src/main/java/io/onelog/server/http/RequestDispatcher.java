package io.onelog.server.http;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.server.http.ApiException.Code;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a request through routing, the cross-site check, authentication and authorization, and only
 * then reads its body and calls its handler.
 */
final class RequestDispatcher implements HttpHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(RequestDispatcher.class);
  private static final Map<String, String> SECURITY_HEADERS =
      Map.of(
          "Content-Security-Policy",
          "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
              + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
              + " require-trusted-types-for 'script'; trusted-types 'none'",
          "X-Content-Type-Options",
          "nosniff",
          "Cross-Origin-Resource-Policy",
          "same-origin",
          "Cross-Origin-Opener-Policy",
          "same-origin",
          "Referrer-Policy",
          "same-origin",
          "Cache-Control",
          "no-store");

  private final HttpConfig config;
  private final Routes routes;
  private final HttpAuthenticator authenticator;
  private final Logins logins;
  private final CrossSiteGuard crossSiteGuard;
  private final MeterRegistry metrics;
  private final Semaphore bodyBudget;
  private final Set<Routes.Route> failedRoutes = ConcurrentHashMap.newKeySet();

  RequestDispatcher(
      HttpConfig config,
      Routes routes,
      HttpAuthenticator authenticator,
      Logins logins,
      CrossSiteGuard crossSiteGuard,
      MeterRegistry metrics) {
    this.config = config;
    this.routes = routes;
    this.authenticator = authenticator;
    this.logins = logins;
    this.crossSiteGuard = crossSiteGuard;
    this.metrics = metrics;
    this.bodyBudget = new Semaphore(config.maxBufferedBodyBytes());
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      Headers headers = exchange.getResponseHeaders();
      ApiResponse response;
      try {
        response = dispatchRequest(exchange);
      } catch (ApiException e) {
        countError(e.getCode().name().toLowerCase(Locale.ROOT));
        if (e.getCode() == Code.UNAUTHENTICATED) {
          headers.set("WWW-Authenticate", "Basic realm=\"onelog\", charset=\"UTF-8\"");
        }
        response =
            ApiResponse.createJson(
                e.getCode().getHttpStatus(),
                new ApiException.Body(e.getCode(), String.valueOf(e.getMessage())));
      }
      SECURITY_HEADERS.forEach(headers::set);
      headers.set("Content-Type", response.contentType());
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.sendResponseHeaders(response.status(), -1);
      } else {
        exchange.sendResponseHeaders(response.status(), response.body().length);
        exchange.getResponseBody().write(response.body());
        // Closing first waits for the unread body of a refused request.
        exchange.getResponseBody().flush();
      }
    } catch (IOException e) {
      countError("connection_lost");
      throw e;
    }
  }

  private ApiResponse dispatchRequest(HttpExchange exchange) throws IOException {
    String method = exchange.getRequestMethod();
    Routes.Match match =
        routes.matchRoute(
            method.equals("HEAD") ? "GET" : method,
            RequestParser.parsePath(exchange.getRequestURI()));
    Routes.Route route = match.route();
    Caller caller = Caller.ANONYMOUS;
    if (route.permission() != Permission.NONE) {
      crossSiteGuard.checkRequest(exchange.getRequestHeaders());
      caller = authenticateRequest(exchange);
      ApiRequest.checkPermission(caller, route.permission(), "");
    }
    int bodyBytes = getBodyLength(exchange.getRequestHeaders(), route);
    if (!bodyBudget.tryAcquire(bodyBytes)) {
      throw new ApiException(Code.UNAVAILABLE, "too many request bodies are in progress");
    }
    try {
      return callHandler(
          route,
          exchange.getRequestURI().getRawPath(),
          new ApiRequest(
              caller,
              match.pathParameters(),
              RequestParser.parseQuery(exchange.getRequestURI()),
              exchange.getRequestBody().readNBytes(bodyBytes)));
    } finally {
      bodyBudget.release(bodyBytes);
    }
  }

  private Caller authenticateRequest(HttpExchange exchange) {
    String token = RequestParser.findAuthorization(exchange, "Bearer");
    return token != null
        ? logins.authenticateToken(token)
        : authenticator.authenticate(RequestParser.parseCredentials(exchange));
  }

  private int getBodyLength(Headers headers, Routes.Route route) {
    if (headers.containsKey("Transfer-Encoding")) {
      throw new ApiException(Code.INVALID_REQUEST, "a request body needs Content-Length");
    }
    // The server has already refused a malformed or negative length.
    String header = headers.getFirst("Content-Length");
    long length = header == null ? 0 : Long.parseLong(header);
    int limit = route.method().equals("GET") ? 0 : config.maxBodyBytes();
    if (length > limit) {
      throw new ApiException(
          Code.BODY_TOO_LARGE, "the body has " + length + " bytes, and the limit is " + limit);
    }
    // An HTML form cannot send this type, which also protects browsers that label no request.
    String contentType = String.valueOf(headers.getFirst("Content-Type")).split(";", 2)[0].strip();
    if ((length > 0 || (route.method().equals("POST") && headers.containsKey("Content-Type")))
        && !contentType.equalsIgnoreCase(ApiResponse.JSON_TYPE)) {
      throw new ApiException(Code.UNSUPPORTED_MEDIA_TYPE, "Content-Type must be application/json");
    }
    return (int) length;
  }

  private ApiResponse callHandler(Routes.Route route, String rawPath, ApiRequest request) {
    try {
      return ApiResponse.fromResult(ChangeLog.callHandler(route, rawPath, request));
    } catch (ApiException e) {
      throw e;
    } catch (RuntimeException e) {
      if (failedRoutes.add(route)) {
        LOGGER.error(
            "{} {} failed; further failures of this route are only counted",
            route.method(),
            String.join("/", route.segments()),
            e);
      }
      throw new ApiException(Code.INTERNAL_ERROR, "internal error; see the node's log");
    }
  }

  private void countError(String reason) {
    metrics.counter("onelog.http.errors", "reason", reason).increment();
  }
}
