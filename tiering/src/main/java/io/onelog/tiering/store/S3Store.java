package io.onelog.tiering.store;

import io.onelog.core.object.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.SequenceInputStream;
import java.net.HttpURLConnection;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * A prefix of an S3 bucket, with the SDK's standard credentials. The client is built by the first
 * request, so that a node starts whatever the state of the store or of the credential service.
 */
final class S3Store implements BlockingStore {
  private static final int RANGE_NOT_SATISFIABLE = 416;

  private final StoreLocation location;
  private final String bucket;
  private final String rootPrefix;
  private final S3Listings listings;
  private final int maxConnections;
  private final Duration requestTimeout;
  private @Nullable S3Client client;

  S3Store(StoreLocation location, int maxConnections, Duration requestTimeout) {
    this.location = location;
    this.maxConnections = maxConnections;
    this.requestTimeout = requestTimeout;
    bucket = location.url().getAuthority();
    listings = new S3Listings(bucket);
    String path = location.url().getPath().replaceAll("^/+|/+$", "");
    rootPrefix = path.isEmpty() ? "" : path + "/";
  }

  /**
   * Objects carry checksums and are read back, so the SDK adds none that a server might refuse. A
   * deletion requires one, and some servers accept only Content-MD5.
   */
  private synchronized S3Client getClient() {
    if (client == null) {
      S3ClientBuilder builder =
          S3Client.builder()
              .httpClientBuilder(Apache5HttpClient.builder().maxConnections(maxConnections))
              .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
              .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
              .addPlugin(LegacyMd5Plugin.create())
              .overrideConfiguration(overrides -> overrides.apiCallTimeout(requestTimeout));
      if (location.endpoint() != null) {
        builder.endpointOverride(location.endpoint()).forcePathStyle(true);
      }
      if (location.region() != null) {
        builder.region(Region.of(location.region()));
      }
      client = builder.build();
    }
    return client;
  }

  @Override
  public void putObject(String key, List<byte[]> parts, boolean mayReplace) throws IOException {
    RequestBody body =
        RequestBody.fromContentProvider(
            () ->
                new SequenceInputStream(
                    Collections.enumeration(
                        parts.stream().map(ByteArrayInputStream::new).toList())),
            parts.stream().mapToLong(part -> part.length).sum(),
            "application/octet-stream");
    try {
      getClient()
          .putObject(
              put -> put.bucket(bucket).key(rootPrefix + key).ifNoneMatch(mayReplace ? null : "*"),
              body);
    } catch (S3Exception e) {
      if (e.statusCode() == HttpURLConnection.HTTP_PRECON_FAILED) {
        throw new FileAlreadyExistsException(key);
      }
      throw convertFailure(e);
    } catch (SdkException e) {
      throw convertFailure(e);
    }
  }

  @Override
  public byte[] getObject(String key, long position, int length) throws IOException {
    String range =
        "bytes="
            + position
            + "-"
            + (length == ObjectStore.TO_END ? "" : position + Math.max(1, length) - 1);
    boolean isWhole = position == 0 && length == ObjectStore.TO_END;
    try (ResponseInputStream<GetObjectResponse> response =
        getClient()
            .getObject(
                get -> get.bucket(bucket).key(rootPrefix + key).range(isWhole ? null : range))) {
      byte[] bytes =
          new byte[length == 0 ? 0 : Math.toIntExact(response.response().contentLength())];
      if (response.readNBytes(bytes, 0, bytes.length) < bytes.length) {
        throw new EOFException("the response for key=" + key + " ended early");
      }
      return bytes;
    } catch (NoSuchKeyException _) {
      throw new NoSuchFileException(key);
    } catch (S3Exception e) {
      if (e.statusCode() == RANGE_NOT_SATISFIABLE) {
        return new byte[0];
      }
      throw convertFailure(e);
    } catch (SdkException e) {
      throw convertFailure(e);
    }
  }

  @Override
  public List<String> listKeys(String prefix, String afterKey, int maxKeyCount) throws IOException {
    try {
      return listings
          .listKeys(
              getClient(),
              rootPrefix + prefix,
              afterKey.isEmpty() ? "" : rootPrefix + afterKey,
              maxKeyCount)
          .stream()
          .map(key -> key.substring(rootPrefix.length()))
          .toList();
    } catch (SdkException e) {
      throw convertFailure(e);
    }
  }

  @Override
  public void deleteObjects(List<String> keys) throws IOException {
    List<ObjectIdentifier> objects =
        keys.stream().map(key -> ObjectIdentifier.builder().key(rootPrefix + key).build()).toList();
    List<S3Error> errors;
    try {
      errors =
          getClient()
              .deleteObjects(
                  request ->
                      request.bucket(bucket).delete(delete -> delete.objects(objects).quiet(true)))
              .errors();
    } catch (SdkException e) {
      throw convertFailure(e);
    }
    if (!errors.isEmpty()) {
      throw new IOException(
          "cannot delete key=" + errors.getFirst().key() + ": " + errors.getFirst().message());
    }
  }

  private static IOException convertFailure(SdkException failure) {
    return new IOException(failure.getMessage(), failure);
  }
}
