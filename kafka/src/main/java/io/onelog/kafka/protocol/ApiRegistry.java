package io.onelog.kafka.protocol;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.ApiVersionsResponseData.FinalizedFeatureKey;
import org.apache.kafka.common.message.ApiVersionsResponseData.SupportedFeatureKey;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The APIs that one loop offers, with their version ranges, guards and handlers. */
public final class ApiRegistry {
  private static final int MAX_API_VERSIONS_VERSION = 4;
  private static final String TRANSACTION_FEATURE = "transaction.version";
  private static final short TRANSACTION_VERSION = 2;

  /** An offered API. Its lowest version is the lowest that the codec can parse. */
  record Api<T extends ApiMessage>(
      ApiKeys key, int maxVersion, Class<T> bodyType, RequestHandler<T> handler) {
    boolean supportsVersion(short version) {
      return version >= key.oldestVersion() && version <= maxVersion;
    }

    private void handleRequest(KafkaRequest request, ApiMessage body) {
      handler.handleRequest(request, bodyType.cast(body));
    }
  }

  private final Map<Short, Api<?>> apisById = new TreeMap<>();
  private final Map<Class<?>, RequestGuard<ApiMessage>> guardsByBodyType = new HashMap<>();

  private final @Nullable MainLoopApis mainLoopApis;
  private RequestRouter router = (_, body, localHandler) -> localHandler.accept(body);
  private RequestThrottle throttle = (_, _, _, _, _) -> null;

  /** Creates the registry of the main loop. */
  public ApiRegistry() {
    mainLoopApis = null;
  }

  /** Creates the registry of an I/O loop, which serves ApiVersions and SASL itself. */
  public ApiRegistry(MainLoopApis mainLoopApis) {
    this.mainLoopApis = mainLoopApis;
    register(
        ApiVersionsRequestData.class,
        MAX_API_VERSIONS_VERSION,
        ApiKeys.API_VERSIONS,
        (request, _) -> request.respond(describeVersions(Errors.NONE)));
    register(
        SaslHandshakeRequestData.class,
        1,
        ApiKeys.SASL_HANDSHAKE,
        (request, body) -> request.getAuthentication().handleHandshake(request, body));
    register(
        SaslAuthenticateRequestData.class,
        2,
        ApiKeys.SASL_AUTHENTICATE,
        (request, body) -> request.getAuthentication().handleAuthenticate(request, body));
    apisById.values().forEach(api -> registerGuard(api.bodyType(), (_, _) -> {}));
    apisById.putAll(mainLoopApis.getRegistry().apisById);
  }

  /** Offers the API {@code key} up to {@code maxVersion}; without a guard, to administrators. */
  public <T extends ApiMessage> void register(
      Class<T> bodyType, int maxVersion, ApiKeys key, RequestHandler<T> handler) {
    apisById.put(key.id, new Api<>(key, maxVersion, bodyType, handler));
  }

  /**
   * Opens the API whose requests are of {@code bodyType} to the clients that {@code guard} admits.
   */
  public <T extends ApiMessage> void registerGuard(Class<T> bodyType, RequestGuard<T> guard) {
    guardsByBodyType.put(
        bodyType, (request, body) -> guard.authorizeRequest(request, bodyType.cast(body)));
  }

  public void setThrottle(RequestThrottle throttle) {
    this.throttle = throttle;
  }

  public void setRouter(RequestRouter router) {
    this.router = router;
  }

  /** Returns whether this registry offers {@code key}. */
  public boolean hasApi(ApiKeys key) {
    return apisById.containsKey(key.id);
  }

  /** Serves a request that has passed the guard of the node that forwards it. */
  public void handleForwardedRequest(KafkaRequest request, ApiMessage body) {
    requireNonNull(findApi(body.apiKey())).handleRequest(request, body);
  }

  RequestThrottle getThrottle() {
    return throttle;
  }

  /** The only path from a connection to a handler. */
  void dispatchRequest(Api<?> api, KafkaRequest request, ApiMessage body) {
    request
        .getClientState()
        .getAbandonedRequestCheck()
        .admitRequest(request, body, () -> dispatchAdmittedRequest(api, request, body));
  }

  void dispatchAdmittedRequest(Api<?> api, KafkaRequest request, ApiMessage body) {
    if (mainLoopApis != null && mainLoopApis.getRegistry().findApi(api.key().id) != null) {
      mainLoopApis.forwardRequest(api, request, body);
      return;
    }
    RequestGuard<ApiMessage> guard = guardsByBodyType.get(api.bodyType());
    if (guard != null) {
      request.recordRuleFreshness();
      guard.authorizeRequest(request, body);
    } else if (!request.getPermissions().isUnrestricted()) {
      request.closeConnection(KafkaCloseReason.UNAUTHORIZED_REQUEST, "api=" + api.key());
    }
    if (request.isPending()) {
      AdminAudit.auditRequest(request, body);
      if (request.getClientState().getSite() == null) {
        api.handleRequest(request, body);
      } else {
        router.routeRequest(request, body, localBody -> api.handleRequest(request, localBody));
      }
    }
  }

  @Nullable Api<?> findApi(short id) {
    return apisById.get(id);
  }

  ApiVersionsResponseData describeVersions(Errors error) {
    ApiVersionsResponseData response = new ApiVersionsResponseData().setErrorCode(error.code());
    // Clients then follow KIP-890. Before cluster version 3 they find no coordinator.
    response.setFinalizedFeaturesEpoch(0);
    response
        .supportedFeatures()
        .add(
            new SupportedFeatureKey()
                .setName(TRANSACTION_FEATURE)
                .setMinVersion((short) 1)
                .setMaxVersion(TRANSACTION_VERSION));
    response
        .finalizedFeatures()
        .add(
            new FinalizedFeatureKey()
                .setName(TRANSACTION_FEATURE)
                .setMinVersionLevel(TRANSACTION_VERSION)
                .setMaxVersionLevel(TRANSACTION_VERSION));
    for (Api<?> api : apisById.values()) {
      // librdkafka before 2.11.1 disables gzip, snappy and LZ4 unless Produce v0 is advertised.
      short minVersion = api.key() == ApiKeys.PRODUCE ? 0 : api.key().oldestVersion();
      response
          .apiKeys()
          .add(
              new ApiVersion()
                  .setApiKey(api.key().id)
                  .setMinVersion(minVersion)
                  .setMaxVersion((short) api.maxVersion()));
    }
    return response;
  }
}
