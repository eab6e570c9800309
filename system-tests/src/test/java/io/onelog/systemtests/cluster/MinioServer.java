package io.onelog.systemtests.cluster;

import static org.awaitility.Awaitility.await;

import io.onelog.server.config.NodeConfigReader;
import io.onelog.tiering.store.StoreLocation;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * An S3 server on loopback, with one bucket. Neither it nor its clients contact any other address:
 * credentials, region and endpoint are explicit, and update checks and instance metadata are off.
 */
public final class MinioServer implements AutoCloseable {
  private static final String BUCKET = "history";
  private static final String URL = "s3://" + BUCKET + "/tests/cluster";
  private static final String REGION = "us-east-1";
  private static final String ACCESS_KEY = "onelog-test";
  private static final String SECRET_KEY = "onelog-test-secret";
  private static final String NO_FILE = "/dev/null";

  private final PortReservation ports = PortReservation.acquire(2);
  private final Path directory;
  private Process process;

  /** Starts the server in {@code directory}, whose previous contents are deleted. */
  public MinioServer(Path directory) throws IOException {
    this.directory = directory;
    LocalCluster.deleteRecursively(directory);
    Files.createDirectories(directory);
    Map.of(
            "aws.accessKeyId", ACCESS_KEY,
            "aws.secretAccessKey", SECRET_KEY,
            "aws.disableEc2Metadata", "true",
            "aws.configFile", NO_FILE,
            "aws.sharedCredentialsFile", NO_FILE)
        .forEach(System::setProperty);
    start();
    try (S3Client client =
        S3Client.builder()
            .endpointOverride(getEndpoint())
            .forcePathStyle(true)
            .region(Region.of(REGION))
            .credentialsProvider(
                StaticCredentialsProvider.create(
                    AwsBasicCredentials.create(ACCESS_KEY, SECRET_KEY)))
            .build()) {
      await("the creation of the bucket")
          .atMost(LocalCluster.TIMEOUT)
          .failFast("minio has exited; see " + directory, () -> !process.isAlive())
          .ignoreExceptions()
          .until(() -> client.createBucket(request -> request.bucket(BUCKET)) != null);
    }
  }

  /** Returns the variables that give a node this store. */
  public Map<String, String> getNodeEnvironment() {
    return Map.of(
        "ONELOG_OBJECT_STORE_URL", URL,
        "ONELOG_OBJECT_STORE_ENDPOINT", getEndpoint().toString(),
        "ONELOG_OBJECT_STORE_REGION", REGION,
        "AWS_ACCESS_KEY_ID", ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY", SECRET_KEY,
        "AWS_EC2_METADATA_DISABLED", "true",
        "AWS_CONFIG_FILE", NO_FILE,
        "AWS_SHARED_CREDENTIALS_FILE", NO_FILE);
  }

  /** Returns the nodes' view of the store. */
  public BlockingObjectStore openStore() {
    return new BlockingObjectStore(
        new StoreLocation(URI.create(URL), getEndpoint(), REGION)
            .openStore(4, LocalCluster.TIMEOUT));
  }

  /** Starts the server on its existing data, and does not wait for it. */
  public void start() throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            "minio",
            "server",
            "--quiet",
            "--address=" + getEndpoint().getAuthority(),
            "--console-address=127.0.0.1:" + (getEndpoint().getPort() + 1),
            "--certs-dir=" + directory.resolve("certificates"),
            directory.resolve("data").toString());
    builder
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER", ACCESS_KEY,
                "MINIO_ROOT_PASSWORD", SECRET_KEY,
                "MINIO_UPDATE", "off",
                "MINIO_CALLHOME_ENABLE", "off",
                "MINIO_BROWSER", "off"));
    process =
        builder
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve("minio.log").toFile()))
            .start();
  }

  public void kill() {
    process.destroyForcibly().onExit().join();
  }

  @Override
  public void close() throws IOException {
    kill();
    ports.close();
    LocalCluster.deleteRecursively(directory.resolve("data"));
  }

  private URI getEndpoint() {
    return URI.create("http://127.0.0.1:" + (NodeConfigReader.DEFAULT_HTTP_PORT + ports.offset()));
  }
}
