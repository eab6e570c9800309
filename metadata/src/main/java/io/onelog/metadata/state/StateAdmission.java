package io.onelog.metadata.state;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.ControllerSizes;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.GroupSize;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.OffsetTable;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.access.AccessControl;
import io.onelog.metadata.capacity.HeapShare;
import io.onelog.metadata.capacity.HolderLimits;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Refuses the growth of the controller's state beyond what the smallest node can hold. A change
 * that adds no bytes is always admitted, also while the state exceeds its limit.
 */
final class StateAdmission {
  /** A voter's tables, the node's image, and an image or snapshot in transfer. */
  private static final int COPY_COUNT = 3;

  /** The rest of the limit for groups is kept for the growth of existing ones. */
  private static final int NEW_GROUP_PERCENT = 75;

  private static final int PROVISIONAL_GROUP_PERCENT = 90;

  /**
   * Small holders' new groups fit up to 107%, which no large holder reaches. Before cluster version
   * 6 there is one holder, for which these limits change nothing.
   */
  private static final HolderLimits GROUP_HOLDER_LIMITS = new HolderLimits(32, 100, 103, 110);

  /** A part of the state with its own limit, so that no part can starve another. */
  private enum Account {
    GROUPS("consumer groups", 42, 96 << 20),
    MEMBERS("members of consumer groups", 20, 64 << 20),
    OFFSET_METADATA("the metadata of committed offsets", 10, 32 << 20),
    STREAMS("streams", 20, 32 << 20),
    ACCESS("users and rules", 8, 8 << 20);

    private final String description;
    private final int percent;

    /** Bounds the work of a transfer or a scan, however large the heaps are. */
    private final long maxBytes;

    Account(String description, int percent, long maxBytes) {
      this.description = description;
      this.percent = percent;
      this.maxBytes = maxBytes;
    }

    /** The entries of version 0.1.0 know no heap, and are replayed without a limit. */
    long computeLimitBytes(ClusterMetadata metadata) {
      long limitBytes = HeapShare.UNLIMITED_BYTES;
      for (NodeInfo node : metadata.getNodes()) {
        boolean hasGroups = node.hasRole(NodeRole.STORAGE) || node.hasRole(NodeRole.CONTROLLER);
        if (node.descriptor().heapBytes() != NodeDescriptor.UNKNOWN_HEAP_BYTES
            && (hasGroups || this == STREAMS || this == ACCESS)) {
          long copyBytes = HeapShare.CONTROLLER.computeBytes(node.descriptor()) / COPY_COUNT;
          long shareBytes =
              copyBytes * percent / (hasGroups ? 100 : STREAMS.percent + ACCESS.percent);
          limitBytes = Math.min(limitBytes, Math.min(shareBytes, maxBytes));
        }
      }
      return limitBytes;
    }

    CommandResult admitGrowth(
        ControllerState state, long usedBytes, long addedBytes, int limitPercent) {
      if (addedBytes <= 0) {
        return CommandResult.OK;
      }
      long limitBytes = computeLimitBytes(state.getMetadataWithoutStreams()) * limitPercent / 100;
      return checkLimit(usedBytes, addedBytes, limitBytes);
    }

    CommandResult admitGroupGrowth(
        ControllerState state,
        GroupInfo group,
        GroupSize added,
        ToLongFunction<GroupSize> part,
        int percent) {
      long addedBytes = part.applyAsLong(added);
      if (addedBytes <= 0) {
        return CommandResult.OK;
      }
      long budgetBytes = computeLimitBytes(state.getMetadataWithoutStreams());
      return checkLimit(
          part.applyAsLong(state.getGroupUsage().getTotal().size()),
          addedBytes,
          computeGroupLimit(
              state, group, use -> part.applyAsLong(use.size()), addedBytes, budgetBytes, percent));
    }

    private CommandResult checkLimit(long usedBytes, long addedBytes, long limitBytes) {
      return usedBytes + addedBytes <= limitBytes
          ? CommandResult.OK
          : CommandResult.createFailure(
              CommandResult.Status.LIMIT_EXCEEDED,
              "%s would take %d bytes, above the limit of %d; delete unused ones, or raise the heap of the smallest node"
                  .formatted(description, usedBytes + addedBytes, limitBytes));
    }
  }

  private StateAdmission() {}

  static CommandResult admitGroup(ControllerState state, GroupInfo group) {
    GroupInfo previous = state.getGroup(group.groupId());
    GroupSize added = state.measureGroup(group).minus(state.measureGroup(previous));
    int existingPercent = group.protection().isProvisional() ? PROVISIONAL_GROUP_PERCENT : 100;
    int percent = previous == null ? NEW_GROUP_PERCENT : existingPercent;
    return Stream.of(
            Account.GROUPS.admitGroupGrowth(state, group, added, GroupSize::offsetBytes, percent),
            Account.MEMBERS.admitGroupGrowth(state, group, added, GroupSize::memberBytes, percent),
            Account.OFFSET_METADATA.admitGroupGrowth(
                state, group, added, GroupSize::metadataBytes, percent))
        .filter(result -> !result.isOk())
        .findFirst()
        .orElse(CommandResult.OK);
  }

  /** Returns the limit of {@code part} in all groups for a growth of {@code group}. */
  static long computeGroupLimit(
      ControllerState state,
      GroupInfo group,
      ToLongFunction<GroupUsage.Use> part,
      long growth,
      long budget,
      int percent) {
    GroupUsage usage = state.getGroupUsage();
    long ownUse = part.applyAsLong(usage.getHolderUse(group)) + growth;
    return GROUP_HOLDER_LIMITS.computeLimit(budget, percent, ownUse, usage.listHolderUses(part));
  }

  static CommandResult admitStream(ControllerState state, Command.CreateStream command) {
    return admitShards(
        state,
        ControllerSizes.measureStream(command.name(), command.config(), command.shardCount()),
        (long) command.shardCount() * state.getGroups().listSubscribers(command.name()).size());
  }

  static CommandResult admitAddedShards(ControllerState state, StreamInfo stream, int addedCount) {
    return admitShards(
        state,
        (long) ControllerSizes.SHARD_BYTES * addedCount,
        (long) addedCount * state.getGroups().listReaders(stream).size());
  }

  static CommandResult admitAccessControl(ControllerState state, AccessControl changed) {
    long usedBytes =
        ControllerSizes.measureAccessControl(state.getMetadataWithoutStreams().getAccessControl());
    return Account.ACCESS.admitGrowth(
        state, usedBytes, ControllerSizes.measureAccessControl(changed) - usedBytes, 100);
  }

  /** {@code offsetCount} is the number of offsets that existing groups may commit in the shards. */
  private static CommandResult admitShards(
      ControllerState state, long addedBytes, long offsetCount) {
    long usedBytes = state.getStreamTotals().getSizeBytes();
    CommandResult result = Account.STREAMS.admitGrowth(state, usedBytes, addedBytes, 100);
    return result.isOk() && offsetCount > 0
        ? Account.GROUPS.admitGrowth(
            state,
            state.getGroupUsage().getTotal().size().offsetBytes(),
            offsetCount * OffsetTable.MAX_OFFSET_BYTES,
            100)
        : result;
  }
}
