package io.onelog.server.api;

import io.onelog.server.http.ApiException;
import io.onelog.server.http.ApiException.Code;
import io.onelog.server.http.ApiRequest;
import io.onelog.server.http.ApiResponse;
import io.onelog.server.http.Caller;
import io.onelog.server.http.Permission;
import io.onelog.server.http.Routes;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The web console's static files, which hold no data, and its login. */
final class ConsoleRoutes {
  private static final Pattern FILE_NAME = Pattern.compile("[a-z-]+\\.(html|css|js|svg)");

  private record Login(String userName, String token) {}

  private final ApiContext context;

  ConsoleRoutes(ApiContext context) {
    this.context = context;
  }

  void addRoutes(Routes routes) {
    routes.addRoute("GET", "/", Permission.NONE, _ -> readFile("index.html"));
    routes.addRoute(
        "GET",
        "/console/{file}",
        Permission.NONE,
        request -> readFile(request.getPathParameter("file")));
    routes.addUnloggedRoute("POST", "/v1/login", Permission.AUTHENTICATED, this::createLogin);
    routes.addUnloggedRoute("DELETE", "/v1/login", Permission.AUTHENTICATED, this::deleteLogin);
  }

  private Login createLogin(ApiRequest request) {
    Caller caller = request.getCaller();
    return new Login(caller.getName(), context.logins().createToken(caller));
  }

  private Object deleteLogin(ApiRequest request) {
    context.logins().revokeToken(request.getCaller());
    return Map.of();
  }

  private static ApiResponse readFile(String name) {
    Matcher matcher = FILE_NAME.matcher(name);
    try (InputStream file =
        matcher.matches() ? ConsoleRoutes.class.getResourceAsStream("/console/" + name) : null) {
      if (file == null) {
        throw new ApiException(Code.NOT_FOUND, "the console has no such file");
      }
      String contentType =
          switch (matcher.group(1)) {
            case "js" -> "text/javascript; charset=utf-8";
            case "svg" -> "image/svg+xml";
            default -> "text/" + matcher.group(1) + "; charset=utf-8";
          };
      return new ApiResponse(HttpURLConnection.HTTP_OK, contentType, file.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
