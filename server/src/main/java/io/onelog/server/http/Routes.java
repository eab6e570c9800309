package io.onelog.server.http;

import static io.onelog.core.Invariants.checkInvariant;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The table of routes. It is filled before the server starts, and only read afterwards. */
public final class Routes {
  /** Answers a request whose caller has the route's permission. It may block. */
  @FunctionalInterface
  public interface Handler {
    /**
     * Returns an {@link ApiResponse}, or any other object to be sent as JSON with status 200.
     * Throws {@link ApiException} to refuse.
     */
    Object handleRequest(ApiRequest request);
  }

  record Route(
      String method,
      List<String> segments,
      Permission permission,
      boolean isLogged,
      boolean isBudgeted,
      Handler handler) {}

  record Match(Route route, Map<String, String> pathParameters) {}

  /** Sends the requests that this node may not serve to another one. */
  public interface Redirector {
    /**
     * Returns the scheme, host and port of the node that serves a route, or null for this node. It
     * may block, and throw {@link ApiException}.
     */
    @Nullable String findOrigin(String method, String pathPattern, Permission permission);
  }

  private final List<Route> routes = new ArrayList<>();
  private Redirector redirector = (_, _, _) -> null;

  public void setRedirector(Redirector newRedirector) {
    redirector = newRedirector;
  }

  @Nullable String findRedirectOrigin(Route route) {
    return redirector.findOrigin(
        route.method(), String.join("/", route.segments()), route.permission());
  }

  /**
   * Adds a route. Routes are matched in the order of addition. Unless {@code method} is GET, each
   * request goes to the {@link ChangeLog}. A GET that needs a login is charged to the {@link
   * ResponseBudget}.
   *
   * @param method GET, which must change nothing, POST, PUT or DELETE
   * @param pathPattern a path such as {@code /v1/streams/{name}}, in which each parameter matches
   *     one non-empty, percent-decoded segment
   */
  public void addRoute(String method, String pathPattern, Permission permission, Handler handler) {
    boolean isGet = method.equals("GET");
    addRoute(
        method, pathPattern, permission, !isGet, isGet && permission != Permission.NONE, handler);
  }

  /** Adds a route that administers nothing, whatever its {@code method}. */
  public void addUnloggedRoute(
      String method, String pathPattern, Permission permission, Handler handler) {
    addRoute(method, pathPattern, permission, false, false, handler);
  }

  /** Adds a POST route that is otherwise treated as a GET. */
  public void addQueryRoute(String pathPattern, Permission permission, Handler handler) {
    addRoute("POST", pathPattern, permission, false, true, handler);
  }

  private void addRoute(
      String method,
      String pathPattern,
      Permission permission,
      boolean isLogged,
      boolean isBudgeted,
      Handler handler) {
    List<String> segments = List.of(pathPattern.split("/", -1));
    checkInvariant(
        routes.stream().noneMatch(r -> r.method().equals(method) && r.segments().equals(segments)),
        "duplicate route %s %s",
        method,
        pathPattern);
    routes.add(new Route(method, segments, permission, isLogged, isBudgeted, handler));
  }

  /** Returns the route for the decoded path {@code segments}, or throws {@link ApiException}. */
  Match matchRoute(String method, List<String> segments) {
    TreeSet<String> otherMethods = new TreeSet<>();
    for (Route route : routes) {
      Map<String, String> parameters = matchPath(route.segments(), segments);
      if (parameters != null && route.method().equals(method)) {
        return new Match(route, parameters);
      } else if (parameters != null) {
        otherMethods.add(route.method());
      }
    }
    throw otherMethods.isEmpty()
        ? new ApiException(
            ApiException.Code.NOT_FOUND, "no such path; see docs/reference/http-api.md")
        : new ApiException(
            ApiException.Code.METHOD_NOT_ALLOWED,
            "this path accepts only " + String.join(", ", otherMethods));
  }

  private static @Nullable Map<String, String> matchPath(
      List<String> pattern, List<String> segments) {
    if (pattern.size() != segments.size()) {
      return null;
    }
    Map<String, String> parameters = new HashMap<>();
    for (int index = 0; index < pattern.size(); index++) {
      String expected = pattern.get(index);
      String actual = segments.get(index);
      if (expected.startsWith("{") && !actual.isEmpty()) {
        parameters.put(expected.substring(1, expected.length() - 1), actual);
      } else if (!expected.equals(actual)) {
        return null;
      }
    }
    return parameters;
  }
}
