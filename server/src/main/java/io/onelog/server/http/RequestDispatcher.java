package io.onelog.server.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.onelog.server.config.HttpConfig;
import io.onelog.server.http.ApiException.Code;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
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
  private static final Duration UPLOAD_GRACE_PERIOD = Duration.ofSeconds(2);

  private static final Duration SEND_GRACE_PERIOD = Duration.ofSeconds(10);
  private static final int HEAP_BYTES_PER_RESPONSE_BYTE = 16;

  /** Sends a response, and blocks until the socket has taken it. */
  @FunctionalInterface
  interface ResponseWriter {
    void writeResponse(ApiResponse response) throws IOException;
  }

  private final HttpConfig config;
  private final Routes routes;
  private final HttpAuthenticator authenticator;
  private final Logins logins;
  private final CrossSiteGuard crossSiteGuard;
  private final MeterRegistry metrics;
  private final RequestBodyBudget bodyBudget;
  private final RequestBodyBudget administratorBodyBudget;
  private final ResponseBudget responseBudget =
      new ResponseBudget(
          Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_RESPONSE_BYTE, SEND_GRACE_PERIOD);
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
    this.bodyBudget = new RequestBodyBudget(config.maxBufferedBodyBytes(), UPLOAD_GRACE_PERIOD);
    this.administratorBodyBudget =
        new RequestBodyBudget(config.maxBodyBytes(), UPLOAD_GRACE_PERIOD);
  }

  /** Writes the response, also for a refused request. Throws if the connection fails. */
  void handleRequest(HttpExchange exchange, ResponseWriter writer) throws IOException {
    try {
      dispatchRequest(exchange, writer);
    } catch (ApiException e) {
      countError(e.getCode().name().toLowerCase(Locale.ROOT));
      writer.writeResponse(
          ApiResponse.createJson(
              e.getCode().getHttpStatus(),
              new ApiException.Body(e.getCode(), String.valueOf(e.getMessage()))));
    }
  }

  private void dispatchRequest(HttpExchange exchange, ResponseWriter writer) throws IOException {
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
    if (route.permission() != Permission.NONE || !route.method().equals("GET")) {
      crossSiteGuard.checkRequest(head.headers());
    }
    if (route.permission() != Permission.NONE) {
      caller = authenticateRequest(exchange);
      ApiRequest.checkPermission(caller, route.permission(), "");
    }
    ResponseBudget.Reservation responseRoom = null;
    try {
      ApiResponse response;
      int bodyBytes = getBodyLength(head.headers(), route);
      try (RequestBodyBudget.Reservation reservation = reserveBody(caller, bodyBytes, exchange)) {
        // A client that is still sending its body would not read a redirect.
        byte[] body = exchange.readBody(bodyBytes);
        if (!reservation.completeUpload()) {
          throw new IOException("the upload was aborted for another user's request");
        }
        String origin = routes.findRedirectOrigin(route);
        if (origin == null) {
          responseRoom = route.isBudgeted() ? reserveResponse(caller, route, exchange) : null;
          // After a pause or a partition, the client may long since have made later changes.
          if (!route.method().equals("GET") && exchange.isAbandoned()) {
            throw new IOException("the client has closed its connection");
          }
          response =
              callHandler(
                  route,
                  uri.getRawPath(),
                  new ApiRequest(
                      caller,
                      exchange.getClientHost(),
                      match.pathParameters(),
                      RequestParser.parseQuery(uri),
                      body));
        } else {
          response =
              ApiResponse.createRedirect(
                  origin
                      + uri.getRawPath()
                      + (uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery()));
        }
      }
      if (responseRoom != null) {
        responseRoom.startSending(response.body().length);
      }
      writer.writeResponse(response);
    } finally {
      if (responseRoom != null) {
        responseRoom.close();
      }
    }
  }

  private ResponseBudget.Reservation reserveResponse(
      Caller caller, Routes.Route route, HttpExchange exchange) {
    ResponseBudget.Reservation reservation =
        responseBudget.awaitReservation(
            caller.getName(), route, exchange::abort, config.handlerTimeout());
    if (reservation == null) {
      throw new ApiException(Code.UNAVAILABLE, "too many listings and reads are in progress");
    }
    return reservation;
  }

  /** Other users cannot exhaust the budget of administrators, so those need not wait. */
  private RequestBodyBudget.Reservation reserveBody(
      Caller caller, int bodyBytes, HttpExchange exchange) {
    String name = caller.getName();
    RequestBodyBudget.Reservation reservation =
        bodyBudget.tryReserve(name, bodyBytes, exchange::abort);
    if (reservation == null
        && (caller.isAllowed(Permission.MANAGE_SECURITY, "")
            || caller.isAllowed(Permission.MANAGE_CLIENT, ""))) {
      reservation = administratorBodyBudget.tryReserve(name, bodyBytes, exchange::abort);
    }
    if (reservation == null) {
      // The other half of the request's time is for its upload.
      reservation =
          bodyBudget.awaitReservation(
              name, bodyBytes, exchange::abort, config.requestTimeout().dividedBy(2));
    }
    if (reservation == null) {
      throw new ApiException(Code.UNAVAILABLE, "too many request bodies are in progress");
    }
    return reservation;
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
