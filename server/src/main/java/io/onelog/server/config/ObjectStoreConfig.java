package io.onelog.server.config;

import io.onelog.tiering.store.StoreLocation;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * The {@code object_store} table.
 *
 * @param location null if the node has no store
 * @param isReadOnly whether the node neither uploads nor deletes, as a copy of a cluster must not
 */
public record ObjectStoreConfig(@Nullable StoreLocation location, boolean isReadOnly) {
  static ObjectStoreConfig read(Settings settings) {
    URI url = settings.take("object_store.url", StoreLocation::parseUrl).orElse(null);
    URI endpoint =
        settings.take("object_store.endpoint", StoreLocation::parseEndpoint).orElse(null);
    String region = settings.take("object_store.region", StoreLocation::parseRegion).orElse(null);
    boolean isReadOnly =
        settings.take("object_store.read_only", ValueParsers::parseBoolean).orElse(false);
    StoreLocation location = url == null ? null : new StoreLocation(url, endpoint, region);
    if ((endpoint != null || region != null)
        && (location == null || location.getDirectory() != null)) {
      throw new ConfigException(
          "object_store.endpoint and object_store.region need an s3:// object_store.url");
    }
    return new ObjectStoreConfig(location, isReadOnly);
  }
}
