package io.onelog.bench.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.onelog.bench.audit.Ledgers.ReceiveLedger;
import io.onelog.bench.workload.DeviceRange;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Audits the records of {@code onelog.deliveries}. A device's commands are in one shard and have no
 * expiry, so its n-th outcome must be {@code delivered}, and stands for its n-th command.
 */
public final class OutcomeTracker {
  public static final int NO_DEVICE = -1;

  private static final ObjectMapper JSON = new ObjectMapper();

  private final Pattern deviceIdPattern;
  private final Findings findings;
  private final long[] nextOffsets;
  private final ReceiveLedger ledger;

  public OutcomeTracker(String deviceIdPrefix, int deviceCount, Findings findings) {
    deviceIdPattern = Pattern.compile(Pattern.quote(deviceIdPrefix) + "([0-9]+)");
    this.findings = findings;
    nextOffsets = new long[deviceCount];
    ledger =
        new ReceiveLedger(
            new DeviceRange(0, deviceCount), new int[deviceCount], new int[deviceCount], List.of());
  }

  /** Returns the device whose next command the record confirms, or {@link #NO_DEVICE}. */
  public int recordOutcome(byte @Nullable [] key, byte[] value) throws IOException {
    Matcher deviceId = key == null ? null : deviceIdPattern.matcher(new String(key, UTF_8));
    if (deviceId != null && !deviceId.matches()) {
      return NO_DEVICE;
    }
    JsonNode event = JSON.readTree(value);
    if (deviceId == null || !event.path("outcome").asText().equals("delivered")) {
      findings.add(
          Findings.OUTCOMES,
          FindingKind.WRONG_OUTCOME,
          event.path("count").asLong(1),
          event.toString());
      return NO_DEVICE;
    }
    int device = Integer.parseInt(deviceId.group(1));
    long offset = event.path("offset").asLong();
    if (offset < nextOffsets[device]) {
      findings.add(
          Findings.OUTCOMES,
          FindingKind.DUPLICATED,
          1,
          event + " follows offset=" + (nextOffsets[device] - 1));
      return NO_DEVICE;
    }
    nextOffsets[device] = offset + 1;
    ledger.nextSequences()[device]++;
    return device;
  }

  public ReceiveLedger getLedger() {
    return ledger;
  }
}
