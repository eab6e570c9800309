package io.onelog.systemtests.cluster;

import java.util.HashMap;
import java.util.Map;

/** The settings under which tiering acts within seconds. */
public final class TieringTuning {
  private static final Map<String, String> VARIABLES =
      Map.of(
          "ONELOG_TUNING_STORAGE_WAL_BYTES", "16MiB",
          "ONELOG_TUNING_STORAGE_SEGMENT_BYTES", "256KiB",
          "ONELOG_TUNING_REPLICATION_LIMITS_SNAPSHOT_INTERVAL_BYTES", "128KiB",
          "ONELOG_TUNING_REPLICATION_TIMEOUTS_RETENTION_INTERVAL", "1s",
          "ONELOG_TUNING_TIERING_RANGE_BYTES", "200KiB",
          "ONELOG_TUNING_TIERING_MANIFEST_RANGE_COUNT", "4",
          "ONELOG_TUNING_TIERING_UPLOAD_INTERVAL", "2s",
          "ONELOG_TUNING_TIERING_CHECK_INTERVAL", "500ms",
          "ONELOG_TUNING_TIERING_COLLECTION_INTERVAL", "3s");

  private TieringTuning() {}

  /** Returns the variables of the tuning, together with {@code otherVariables}. */
  public static Map<String, String> addTo(Map<String, String> otherVariables) {
    Map<String, String> variables = new HashMap<>(VARIABLES);
    variables.putAll(otherVariables);
    return variables;
  }
}
