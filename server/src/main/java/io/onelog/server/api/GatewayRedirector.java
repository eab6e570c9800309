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

  @Override
  public @Nullable String findOrigin(String pathPattern, Permission permission) {
    if (isServedLocally(pathPattern, permission)) {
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
  private static boolean isServedLocally(String pathPattern, Permission permission) {
    return pathPattern.equals("/v1/login")
        || (LOCAL_PERMISSIONS.contains(permission)
            && !pathPattern.equals("/")
            && !pathPattern.startsWith("/v1/transactions"));
  }
}
