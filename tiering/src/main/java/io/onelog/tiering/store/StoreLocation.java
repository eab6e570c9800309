package io.onelog.tiering.store;

import io.onelog.core.object.ObjectStore;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Where an object store is.
 *
 * @param url the result of {@link #parseUrl}
 * @param endpoint the address of an S3 server other than Amazon's, which is addressed by path
 * @param region null for the SDK's standard look-up
 */
public record StoreLocation(URI url, @Nullable URI endpoint, @Nullable String region) {
  /** Throws {@link IllegalArgumentException} unless {@code text} names a bucket or a directory. */
  public static URI parseUrl(String text) {
    if (!text.matches("s3://[a-z0-9][a-z0-9.-]*(/[\\w.=-]+)*/?|file:///[^?#]+")) {
      throw new IllegalArgumentException("expected s3://bucket/prefix or file:///directory");
    }
    return URI.create(text);
  }

  /** Throws {@link IllegalArgumentException} unless {@code text} is the address of a server. */
  public static URI parseEndpoint(String text) {
    if (!text.matches("https?://[^/?#@]+/?")) {
      throw new IllegalArgumentException("expected http://host:port or https://host:port");
    }
    return URI.create(text);
  }

  /** Throws {@link IllegalArgumentException} unless {@code text} can be the name of a region. */
  public static String parseRegion(String text) {
    if (!text.matches("[a-zA-Z0-9-]+")) {
      throw new IllegalArgumentException("expected a region, such as eu-central-1");
    }
    return text;
  }

  /** Returns the directory, or null for a bucket. */
  public @Nullable Path getDirectory() {
    return url.getScheme().equals("file") ? Path.of(url).normalize() : null;
  }

  /** Returns the store, without any request. Its threads end when they are idle. */
  public ObjectStore openStore(int maxConnections, Duration requestTimeout) {
    return new ThreadedObjectStore(
        openBlockingStore(maxConnections, requestTimeout), maxConnections, requestTimeout);
  }

  /** As {@link #openStore}, for a program without loops. */
  public BlockingStore openBlockingStore(int maxConnections, Duration requestTimeout) {
    Path directory = getDirectory();
    return directory == null
        ? new S3Store(this, maxConnections, requestTimeout)
        : new DirectoryStore(directory);
  }
}
