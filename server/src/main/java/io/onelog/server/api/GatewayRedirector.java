package io.onelog.server.api;

import io.onelog.server.http.ApiException;
import io.onelog.server.http.Permission;
import io.onelog.server.http.Routes;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Redirects the requests that need more than a gateway's key allows. The other node authenticates
 * the client itself, so no change rests on a gateway's word.
 */
record GatewayRedirector(ApiContext context) implements Routes.Redirector {
  private static final Set<Permission> LOCAL_PERMISSIONS =
      Set.of(
          Permission.NONE,
          Permission.READ_METRICS,
          Permission.DESCRIBE_CLUSTER,
          Permission.DESCRIBE_SECURITY);

  /** Their handlers check the permission. Routes with the same path that change something move. */
  private static final Set<String> LOCAL_GET_PATHS =
      Set.of("/v1/streams", "/v1/streams/{name}", "/v1/groups", "/v1/groups/{id}");

  @Override
  public @Nullable String findOrigin(String method, String pathPattern, Permission permission) {
    if (isServedLocally(method, pathPattern, permission)) {
      return null;
    }
    context.requireMetadata();
    String scheme = context.config().tls().http() == null ? "http://" : "https://";
    return context.mainLoop().runTask(context.node()::listPrivilegedNodes).stream()
        .map(node -> node.descriptor().httpAddress())
        .filter(Objects::nonNull)
        .map(address -> scheme + address)
        .findFirst()
        .orElseThrow(
            () ->
                new ApiException(
                    ApiException.Code.UNAVAILABLE,
                    "a gateway does not serve this request, and knows no other node"));
  }

  /** The console's page moves too, because it reads sessions and records from its own origin. */
  private static boolean isServedLocally(String method, String pathPattern, Permission permission) {
    return pathPattern.equals("/v1/login")
        || (method.equals("GET") && LOCAL_GET_PATHS.contains(pathPattern))
        || (LOCAL_PERMISSIONS.contains(permission) && !pathPattern.equals("/"));
  }
}
