package io.onelog.metadata.state;

import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommandResult.Status;
import io.onelog.metadata.GrowthStep;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;

/** The rules for new settings of a stream, which handlers apply before they change anything. */
public final class ConfigUpdateCheck {
  private ConfigUpdateCheck() {}

  /** Returns the controller's refusal of {@code config} for {@code stream}, or a success. */
  public static CommandResult validateUpdate(StreamInfo stream, StreamConfig config) {
    CommandResult validation = StreamRules.validateConfigUpdate(stream, config);
    return validation.isOk() ? validateCompaction(stream, config, hasSplit(stream)) : validation;
  }

  /** Compaction works within one shard, so it cannot follow a key that a split has moved. */
  public static CommandResult validateCompaction(
      StreamInfo stream, StreamConfig config, boolean isSplit) {
    return isSplit && config.cleanup().isCompacted() && !stream.config().cleanup().isCompacted()
        ? CommandResult.createFailure(
            Status.UNSAFE,
            "stream '%s' cannot be both split and compacted: a moved key's old record would never be replaced"
                .formatted(stream.name()))
        : CommandResult.OK;
  }

  static boolean hasSplit(StreamInfo stream) {
    return stream.growthSteps().stream().anyMatch(GrowthStep::isSplit);
  }
}
