package io.onelog.server.api;

import static io.onelog.server.http.Permission.AUTHENTICATED;
import static io.onelog.server.http.Permission.MANAGE_CLIENT;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.security.device.CredentialPolicy;
import io.onelog.security.device.DeviceConfig;
import io.onelog.server.http.ApiException;
import io.onelog.server.http.ApiException.Code;
import io.onelog.server.http.ApiRequest;
import io.onelog.server.http.Routes;
import io.onelog.session.CredentialChange;
import io.onelog.session.CredentialChange.Kind;
import io.onelog.session.CredentialOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Passwords and revocations of devices. Each change answers with a {@link CredentialOutcome}. */
public final class CredentialRoutes {
  /** Bounds the time for which one request occupies the main loops. */
  public static final int MAX_IMPORT_COUNT = 5000;

  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(15);

  /** The body of an import. */
  public record Import(List<DevicePassword> devices) {
    public Import {
      ApiRequest.requireField(devices, "devices");
      devices.forEach(device -> ApiRequest.requireField(device, "devices[]"));
    }
  }

  /** One device of an import. */
  public record DevicePassword(String clientId, String password) {
    public DevicePassword {
      ApiRequest.requireField(clientId, "client_id");
      ApiRequest.requireField(password, "password");
    }

    @Override
    public String toString() {
      return "password of " + clientId;
    }
  }

  /** The body that sets one password. */
  public record Password(String password) {
    public Password {
      ApiRequest.requireField(password, "password");
    }

    @Override
    public String toString() {
      return "password";
    }
  }

  private final ApiContext context;
  private final DeviceConfig config;
  private final CredentialPolicy policy;

  CredentialRoutes(ApiContext context) {
    this.context = context;
    config = context.config().security().devices();
    policy =
        new CredentialPolicy(
            config.minPasswordLength(),
            context.config().modules().mqtt().client().maxClientIdBytes());
  }

  void addRoutes(Routes routes) {
    String device = "/v1/devices/{client_id}";
    routes.addRoute("GET", "/v1/device-policy", MANAGE_CLIENT, _ -> policy);
    routes.addRoute("POST", "/v1/devices/import", MANAGE_CLIENT, this::importPasswords);
    routes.addRoute("PUT", device + "/password", AUTHENTICATED, this::setPassword);
    routes.addRoute(
        "PUT",
        device + "/revocation",
        AUTHENTICATED,
        request -> changeDevice(request, Kind.REVOKE));
    routes.addRoute(
        "DELETE",
        device + "/revocation",
        AUTHENTICATED,
        request -> changeDevice(request, Kind.RESTORE));
    routes.addRoute("DELETE", device, AUTHENTICATED, request -> changeDevice(request, Kind.DELETE));
  }

  private CredentialOutcome importPasswords(ApiRequest request) {
    List<DevicePassword> devices = request.readBody(Import.class).devices();
    if (devices.size() > MAX_IMPORT_COUNT) {
      throw new ApiException(
          Code.INVALID_REQUEST,
          "a request holds at most %d devices, got %d".formatted(MAX_IMPORT_COUNT, devices.size()));
    }
    List<CredentialChange> changes = new ArrayList<>(devices.size());
    try {
      devices.forEach(device -> changes.add(digestPassword(device.clientId(), device.password())));
    } catch (IllegalArgumentException e) {
      throw new ApiException(
          Code.INVALID_REQUEST,
          "devices[%d]: %s; nothing was changed".formatted(changes.size(), e.getMessage()));
    }
    request.setChangeDescription(changes.size() + " passwords");
    return applyChanges(request, changes);
  }

  private CredentialOutcome setPassword(ApiRequest request) {
    String password = request.readBody(Password.class).password();
    try {
      return applyChanges(request, List.of(digestPassword(getManagedClientId(request), password)));
    } catch (IllegalArgumentException e) {
      throw new ApiException(Code.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
  }

  private CredentialOutcome changeDevice(ApiRequest request, Kind kind) {
    String clientId = getManagedClientId(request);
    try {
      policy.checkClientId(clientId);
    } catch (IllegalArgumentException e) {
      throw new ApiException(Code.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
    CredentialOutcome outcome = applyChanges(request, List.of(CredentialChange.of(kind, clientId)));
    if (kind != Kind.RESTORE) {
      Enforcement.awaitEnforcement(context, clientId);
    }
    if (kind == Kind.DELETE) {
      RetainedCleanup.removeMessages(context, clientId);
    }
    return outcome;
  }

  private static String getManagedClientId(ApiRequest request) {
    String clientId = request.getPathParameter("client_id");
    request.checkPermission(MANAGE_CLIENT, clientId);
    return clientId;
  }

  private CredentialChange digestPassword(String clientId, String password) {
    policy.checkCredential(clientId, password);
    return CredentialChange.ofPassword(
        clientId, config.passwordDigester().digestPassword(clientId, password.getBytes(UTF_8)));
  }

  private CredentialOutcome applyChanges(ApiRequest request, List<CredentialChange> changes) {
    CredentialOutcome result =
        context
            .mainLoop()
            .<Optional<CredentialOutcome>>awaitResult(
                callback ->
                    context
                        .node()
                        .getCredentialClient()
                        .applyChanges(
                            changes,
                            COMMIT_TIMEOUT,
                            outcome -> callback.accept(Optional.ofNullable(outcome))))
            .orElseThrow(
                () ->
                    new ApiException(
                        Code.TIMEOUT,
                        "a session shard did not commit the change in time; it may still be applied,"
                            + " and repeating it is safe"));
    if (result.refusedCount() < changes.size()) {
      request.markChangeStored();
    }
    if (result.refusedCount() > 0) {
      throw new ApiException(
          Code.CONFLICT,
          "the storage nodes have no memory for %d of %d credentials; the others were stored"
              .formatted(result.refusedCount(), changes.size()));
    }
    return result;
  }
}
