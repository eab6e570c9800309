package io.onelog.bench.cluster;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.onelog.bench.security.DeviceSecrets;
import io.onelog.bench.workload.RunPlan;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.function.Consumer;

/** Registers the passwords of a run's devices through the HTTP API. */
public final class PasswordImport {
  private static final int BATCH_SIZE = 5_000;
  private static final int DEVICES_PER_PROGRESS_LINE = 100_000;
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private PasswordImport() {}

  /** {@code timeout} bounds each batch, including its retries while the cluster is unavailable. */
  public static void importPasswords(
      RunPlan plan, String httpAddress, Duration timeout, Consumer<String> progress)
      throws IOException, InterruptedException {
    int deviceCount = plan.workload().getOfflineDevices().end();
    try (ApiClient client = new ApiClient(plan.credentials(), timeout)) {
      HttpRequest.Builder request =
          client
              .createRequest(httpAddress, "/v1/devices/import")
              .header("Content-Type", "application/json");
      for (int start = 0; start < deviceCount; start += BATCH_SIZE) {
        int end = Math.min(deviceCount, start + BATCH_SIZE);
        request.POST(HttpRequest.BodyPublishers.ofByteArray(encodeBatch(plan, start, end)));
        sendBatch(client, request.build(), timeout);
        if (end == deviceCount || end % DEVICES_PER_PROGRESS_LINE == 0) {
          progress.accept("Imported %d of %d device passwords".formatted(end, deviceCount));
        }
      }
    }
  }

  private static byte[] encodeBatch(RunPlan plan, int start, int end) throws IOException {
    ObjectNode body = MAPPER.createObjectNode();
    ArrayNode devices = body.putArray("devices");
    for (int device = start; device < end; device++) {
      String clientId = plan.getDeviceId(device);
      devices
          .addObject()
          .put("client_id", clientId)
          .put("password", DeviceSecrets.derivePassword(plan.credentials(), clientId));
    }
    return MAPPER.writeValueAsBytes(body);
  }

  private static void sendBatch(ApiClient client, HttpRequest request, Duration timeout)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      HttpResponse<String> response = client.sendRequest(request);
      int status = response.statusCode();
      if (status == HttpURLConnection.HTTP_OK) {
        return;
      } else if (status < HttpURLConnection.HTTP_UNAVAILABLE
          || System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(request.uri() + " answered " + status + ": " + response.body());
      }
      Thread.sleep(RETRY_DELAY);
    }
  }
}
