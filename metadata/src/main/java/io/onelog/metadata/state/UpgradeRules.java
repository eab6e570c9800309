package io.onelog.metadata.state;

import static io.onelog.core.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.InactiveVersionException;
import io.onelog.core.codec.RecordCodec;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.NodeBuild;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.UpgradeState;
import java.util.ArrayList;
import java.util.List;

/** The two phases of a finalization: every node prepares the version, then it becomes active. */
public final class UpgradeRules {
  private static final RecordCodec<Command> COMMAND_CODEC = RecordCodec.of(Command.class);

  private UpgradeRules() {}

  /** Returns the reasons why the cluster cannot start to use {@code version}, for its operator. */
  public static List<String> findBlockers(ClusterMetadata metadata, int version) {
    List<String> blockers = new ArrayList<>();
    for (NodeInfo node : metadata.getNodes()) {
      NodeBuild build = node.descriptor().build();
      if (!node.alive()) {
        // It may be returning to an older build.
        blockers.add("node %d is not running, so start or remove it".formatted(node.id()));
      } else if (build.newestVersion() < version) {
        blockers.add(
            "node %d runs build %s, which supports cluster versions up to %d"
                .formatted(node.id(), build.name(), build.newestVersion()));
      }
    }
    return blockers;
  }

  /** Refuses a command whose sender has seen a finalization that the controller has since lost. */
  static CommandResult admitCommand(ControllerState state, Command command) {
    try {
      if (state.getClusterVersion() != ClusterVersion.NEWEST) {
        var _ = COMMAND_CODEC.measureBytes(command, state.getClusterVersion());
      }
      return CommandResult.OK;
    } catch (InactiveVersionException e) {
      return CommandResult.createFailure(
          CommandResult.Status.VERSION_INACTIVE, requireNonNull(e.getMessage()));
    }
  }

  static CommandResult finalizeUpgrade(ControllerState state, int version) {
    UpgradeState upgrade = state.getMembership().upgrade();
    if (version < upgrade.targetVersion()) {
      return CommandResult.createFailure(
          CommandResult.Status.CONFLICT,
          "cluster version %d is finalized, and cannot be lowered to %d"
              .formatted(upgrade.targetVersion(), version));
    }
    if (version > upgrade.targetVersion()) {
      List<String> blockers = findBlockers(state.getMetadataWithoutStreams(), version);
      if (!blockers.isEmpty()) {
        return CommandResult.createFailure(
            CommandResult.Status.UNSAFE,
            "cannot finalize cluster version %d: %s"
                .formatted(version, String.join("; ", blockers)));
      }
      setUpgrade(state, new UpgradeState(upgrade.activeVersion(), version, List.of()));
    }
    return CommandResult.OK;
  }

  static CommandResult recordPreparation(ControllerState state, int nodeId, int version) {
    UpgradeState upgrade = state.getMembership().upgrade();
    if (version == upgrade.targetVersion() && upgrade.isWaitingFor(nodeId)) {
      List<Integer> preparedIds = new ArrayList<>(upgrade.preparedIds());
      preparedIds.add(nodeId);
      setUpgrade(state, new UpgradeState(upgrade.activeVersion(), version, preparedIds));
      activateIfPrepared(state);
    }
    return CommandResult.OK;
  }

  static void activateIfPrepared(ControllerState state) {
    UpgradeState upgrade = state.getMembership().upgrade();
    if (upgrade.activeVersion() < upgrade.targetVersion()
        && state.getMetadataWithoutStreams().getNodes().stream()
            .noneMatch(node -> upgrade.isWaitingFor(node.id()))) {
      setUpgrade(state, UpgradeState.ofActiveVersion(upgrade.targetVersion()));
      EventStreamRules.createEventStreams(state);
      GroupProtectionRules.upgradeGroups(state);
    }
  }

  static void setUpgrade(ControllerState state, UpgradeState upgrade) {
    UpgradeState previous = state.getMembership().upgrade();
    checkInvariant(
        upgrade.activeVersion() >= previous.activeVersion(),
        "activeVersion=%d follows activeVersion=%d",
        upgrade.activeVersion(),
        previous.activeVersion());
    state.setMembership(state.getMembership().withUpgrade(upgrade));
  }
}
