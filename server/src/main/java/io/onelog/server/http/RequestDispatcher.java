package io.onelog.server.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.onelog.server.config.HttpConfig;
import io.onelog.server.http.ApiException.Code;
import java.io.IOException;
import java.net.URI;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a request through routing, the cross-site check, authentication and authorization, and only
 * then reads its body and calls its handler.
 */
final class RequestDispatcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(RequestDispatcher.class);

  private final HttpConfig config;
  private final Routes routes;
  private final HttpAuthenticator authenticator;
  private final Logins logins;
  private final CrossSiteGuard crossSiteGuard;
  private final MeterRegistry metrics;
  private final RequestBodyBudget bodyBudget;
  private final RequestBodyBudget administratorBodyBudget;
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
    this.bodyBudget = new RequestBodyBudget(config.maxBufferedBodyBytes());
    this.administratorBodyBudget = new RequestBodyBudget(config.maxBodyBytes());
  }

  /** Returns the response, also for a refused request. Throws if the body cannot be read. */
  ApiResponse handleRequest(HttpExchange exchange) throws IOException {
    try {
      return dispatchRequest(exchange);
    } catch (ApiException e) {
      countError(e.getCode().name().toLowerCase(Locale.ROOT));
      return ApiResponse.createJson(
          e.getCode().getHttpStatus(),
          new ApiException.Body(e.getCode(), String.valueOf(e.getMessage())));
    }
  }

  private ApiResponse dispatchRequest(HttpExchange exchange) throws IOException {
    HttpRequest head = exchange.getHead();
    if (head.decoderResult().isFailure()) {
      throw new ApiException(Code.INVALID_REQUEST, "the request line or a header is malformed");
    }
    URI uri = RequestParser.parseUri(head);
    String method = head.method().name();
    Routes.Match match =
        routes.matchRoute(method.equals("HEAD") ? "GET" : method, RequestParser.parsePath(uri));
    Routes.Route route = match.route();
    Caller caller = Caller.ANONYMOUS;
    if (route.permission() != Permission.NONE) {
      crossSiteGuard.checkRequest(head.headers());
      caller = authenticateRequest(exchange);
      ApiRequest.checkPermission(caller, route.permission(), "");
    }
    int bodyBytes = getBodyLength(head.headers(), route);
    RequestBodyBudget budget = acquireBodyBytes(caller, bodyBytes);
    try {
      return callHandler(
          route,
          uri.getRawPath(),
          new ApiRequest(
              caller,
              exchange.getClientHost(),
              match.pathParameters(),
              RequestParser.parseQuery(uri),
              exchange.readBody(bodyBytes)));
    } finally {
      budget.releaseBytes(caller.getName(), bodyBytes);
    }
  }

  /** Returns the budget that was charged. Other users cannot exhaust that of administrators. */
  private RequestBodyBudget acquireBodyBytes(Caller caller, int bodyBytes) {
    if (bodyBudget.tryAcquireBytes(caller.getName(), bodyBytes)) {
      return bodyBudget;
    }
    boolean isAdministrator =
        caller.isAllowed(Permission.MANAGE_SECURITY, "")
            || caller.isAllowed(Permission.MANAGE_CLIENT, "");
    if (isAdministrator && administratorBodyBudget.tryAcquireBytes(caller.getName(), bodyBytes)) {
      return administratorBodyBudget;
    }
    throw new ApiException(Code.UNAVAILABLE, "too many request bodies are in progress");
  }

  private Caller authenticateRequest(HttpExchange exchange) {
    String token = RequestParser.findAuthorization(exchange, "Bearer");
    if (token != null) {
      return logins.authenticateToken(token);
    }
    HttpAuthenticator.Credentials credentials = RequestParser.parseCredentials(exchange);
    Caller caller = authenticator.authenticate(credentials);
    return credentials.password() == null && credentials.peerIdentity() != null
        ? new CertificateCaller(caller, exchange)
        : caller;
  }

  private int getBodyLength(HttpHeaders headers, Routes.Route route) {
    if (headers.contains("Transfer-Encoding")) {
      throw new ApiException(Code.INVALID_REQUEST, "a request body needs Content-Length");
    }
    // The decoder has already refused a malformed or negative length.
    String header = headers.get("Content-Length");
    long length = header == null ? 0 : Long.parseLong(header);
    int limit = route.method().equals("GET") ? 0 : config.maxBodyBytes();
    if (length > limit) {
      throw new ApiException(
          Code.BODY_TOO_LARGE, "the body has " + length + " bytes, and the limit is " + limit);
    }
    // An HTML form cannot send this type, which also protects browsers that label no request.
    String contentType = String.valueOf(headers.get("Content-Type")).split(";", 2)[0].strip();
    if ((length > 0 || (route.method().equals("POST") && headers.contains("Content-Type")))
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

  void countError(String reason) {
    metrics.counter("onelog.http.errors", "reason", reason).increment();
  }
}
