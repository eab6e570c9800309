package io.onelog.bench.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.onelog.bench.audit.Ledgers.OutcomeLedger;
import io.onelog.bench.workload.Workload;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Audits the records of {@code onelog.deliveries}. A device's commands are in one shard, so those
 * that are {@code delivered} must have rising offsets. The only other valid outcome is an expiry,
 * not before the command's deadline.
 */
public final class OutcomeTracker {
  public static final int NO_DEVICE = -1;

  private static final String EXPIRED = "expired";
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Pattern deviceIdPattern;
  private final Findings findings;
  private final long[] nextOffsets;
  private final boolean allowsExpiry;
  private final OutcomeLedger ledger;

  public OutcomeTracker(
      String deviceIdPrefix, int deviceCount, boolean allowsExpiry, Findings findings) {
    this.allowsExpiry = allowsExpiry;
    deviceIdPattern = Pattern.compile(Pattern.quote(deviceIdPrefix) + "([0-9]+)");
    this.findings = findings;
    nextOffsets = new long[deviceCount];
    ledger = new OutcomeLedger(new int[deviceCount], new int[deviceCount], new int[deviceCount]);
  }

  /** Returns the device of a valid outcome, or {@link #NO_DEVICE}. */
  public int recordOutcome(byte @Nullable [] key, byte[] value) throws IOException {
    Matcher deviceId = key == null ? null : deviceIdPattern.matcher(new String(key, UTF_8));
    if (deviceId != null && !deviceId.matches()) {
      return NO_DEVICE;
    }
    JsonNode event = JSON.readTree(value);
    String outcome = event.path("outcome").asText();
    if (deviceId != null && isValidExpiry(outcome, event)) {
      int device = Integer.parseInt(deviceId.group(1));
      (outcome.equals(EXPIRED) ? ledger.expiredCounts() : ledger.unconfirmedCounts())[device]++;
      return device;
    }
    if (deviceId == null || !outcome.equals("delivered")) {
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
    ledger.deliveredCounts()[device]++;
    return device;
  }

  public OutcomeLedger getLedger() {
    return ledger;
  }

  private boolean isValidExpiry(String outcome, JsonNode event) {
    boolean isExpiry =
        outcome.equals(EXPIRED)
            || (outcome.equals("unconfirmed") && event.path("reason").asText().equals(EXPIRED));
    return allowsExpiry
        && isExpiry
        && event.path("time_ms").asLong()
            >= event.path("expires_at_ms").asLong() - Workload.CLOCK_TOLERANCE_MS;
  }
}
