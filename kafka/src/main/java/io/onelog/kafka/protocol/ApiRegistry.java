package io.onelog.kafka.protocol;

import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The offered APIs with their version ranges and handlers. It serves ApiVersions itself. */
public final class ApiRegistry {
  private static final int MAX_API_VERSIONS_VERSION = 4;

  /** An offered API. Its lowest version is the lowest that the codec can parse. */
  record Api<T extends ApiMessage>(
      ApiKeys key, int maxVersion, Class<T> bodyType, RequestHandler<T> handler) {
    boolean supportsVersion(short version) {
      return version >= key.oldestVersion() && version <= maxVersion;
    }

    void handleRequest(Request request, ApiMessage body) {
      handler.handleRequest(request, bodyType.cast(body));
    }
  }

  private final Map<Short, Api<?>> apisById = new TreeMap<>();

  public ApiRegistry() {
    register(
        ApiVersionsRequestData.class,
        MAX_API_VERSIONS_VERSION,
        ApiKeys.API_VERSIONS,
        (request, _) -> request.respond(describeVersions(Errors.NONE)));
  }

  /** Offers the API {@code key} up to {@code maxVersion}. */
  public <T extends ApiMessage> void register(
      Class<T> bodyType, int maxVersion, ApiKeys key, RequestHandler<T> handler) {
    apisById.put(key.id, new Api<>(key, maxVersion, bodyType, handler));
  }

  @Nullable Api<?> findApi(short id) {
    return apisById.get(id);
  }

  ApiVersionsResponseData describeVersions(Errors error) {
    ApiVersionsResponseData response = new ApiVersionsResponseData().setErrorCode(error.code());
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
