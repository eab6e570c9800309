package io.onelog.metadata.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.InactiveVersionException;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.RestorePoint;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.VoterSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Applies random sequences of all commands and records. An exception would stop every voter at
 * every start. A voter that has just loaded a snapshot must apply each entry as one that never did.
 */
class RandomCommandsTest {
  private static final int SEED_COUNT = Integer.getInteger("onelog.seeds", 60);
  private static final int ENTRY_COUNT = 400;

  /** These only occur while a cluster forms, as in {@link Run#restoreCluster}. */
  private static final List<Class<?>> FORMING_TYPES =
      List.of(
          ControllerRecord.InitializeCluster.class,
          ControllerRecord.CommandBatch.class,
          ControllerRecord.BeginRestore.class,
          ControllerRecord.AddBackupChunk.class,
          ControllerRecord.CompleteRestore.class);

  private static final List<Class<?>> TYPES =
      Stream.of(Command.class, ControllerRecord.class)
          .flatMap(type -> RandomValues.listRecordTypes(type).stream())
          .filter(type -> !FORMING_TYPES.contains(type))
          .toList();

  /** These advance the changes that the others begin, so they are drawn more often. */
  private static final List<Class<?>> FREQUENT_TYPES =
      List.of(
          ControllerRecord.ElectLeader.class,
          ControllerRecord.ElectLeader.class,
          Command.ChangeIsr.class,
          Command.RegisterNode.class,
          Command.ReportVersionPrepared.class,
          Command.CreateStream.class,
          Command.AddShards.class,
          Command.ReportShardUsage.class,
          Command.ReportShardUsage.class,
          Command.CompleteHandoff.class,
          Command.CommitOffsets.class);

  private final Set<Class<?>> acceptedTypes = new HashSet<>();

  @Test
  void shouldApplyEverySequenceAlikeWithAndWithoutSnapshots() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Run run = new Run(seed);
      try {
        run.applyRandomEntries();
        run.restoreCluster();
        run.applyRandomEntries();
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("seed=" + seed + " fails at " + run.lastRecord, failure);
      }
    }

    assertThat(acceptedTypes)
        .as("the commands that have been accepted")
        .contains(
            Command.CompleteHandoff.class,
            Command.ReportRecordEnds.class,
            Command.RestoreStream.class,
            Command.StageOffsets.class)
        .hasSizeGreaterThan(RandomValues.listRecordTypes(Command.class).size() * 3 / 4);
  }

  private final class Run {
    private final RandomGenerator random;
    private ControllerStateMachine state = new ControllerStateMachine();
    private byte[] snapshot = state.captureSnapshot().get();
    private @Nullable ControllerRecord lastRecord;
    private long runningTimeMs;
    private long sequence;

    Run(int seed) {
      random = new SplittableRandom(seed);
    }

    void applyRandomEntries() {
      if (!state.isInitialized()) {
        formCluster(
            ClusterSettings.DEFAULT.withShardCounts(2, 2),
            random.nextInt(1, ClusterVersion.NEWEST.getNumber() + 1));
      }
      for (int count = 0; count < ENTRY_COUNT; count++) {
        List<Class<?>> types = random.nextInt(3) == 0 ? FREQUENT_TYPES : TYPES;
        RandomValues values = new RandomValues(random, state);
        Object value;
        try {
          value = values.createRecord(types.get(random.nextInt(types.size())));
        } catch (IllegalArgumentException invalid) {
          continue;
        }
        runningTimeMs += random.nextInt(10) == 0 ? random.nextInt(1_000_000) : 1;
        if (value instanceof Command.RegisterNode) {
          registerNode(values.getSenderId(), random.nextInt(10) == 0 ? random.nextLong() : 1);
        } else if (value instanceof Command command) {
          applyCommand(values.getSenderId(), state.getBootId(values.getSenderId()), command);
        } else {
          applyRecord((ControllerRecord) value);
        }
      }
    }

    /** Forms another cluster from a backup of this one. */
    void restoreCluster() {
      boolean isCut = random.nextBoolean();
      ControllerBackup backup =
          new ControllerBackup(
              ControllerBackup.prepareSnapshot(snapshot, List.of(), Map.of(), 0, isCut),
              1,
              new RestorePoint("source", 1, 1, 1L << 40, isCut ? "cut" : ""));
      state = new ControllerStateMachine();
      snapshot = state.captureSnapshot().get();
      formCluster(backup.getInitialSettings(), ClusterVersion.NEWEST.getNumber());
      while (state.isRestoring()) {
        applyRecord(requireNonNull(backup.findDueRecord(state, RandomValues.NODE_COUNT)));
      }
    }

    private void formCluster(ClusterSettings settings, int version) {
      Map<Integer, HostPort> voters = new TreeMap<>();
      IntStream.range(0, 3)
          .forEach(id -> voters.put(id, RandomValues.createDescriptor(id).clusterAddress()));
      applyRecord(
          new ControllerRecord.InitializeCluster(
              random.nextLong(1, Long.MAX_VALUE),
              settings,
              VoterSet.createConfigured(voters).toFounders(),
              version));
      IntStream.range(0, RandomValues.NODE_COUNT).forEach(nodeId -> registerNode(nodeId, 1));
    }

    private void registerNode(int nodeId, long diskId) {
      applyCommand(
          nodeId,
          ++sequence,
          new Command.RegisterNode(
              RandomValues.createDescriptor(nodeId),
              diskId,
              state.getMetadata().getIncarnation(nodeId)));
    }

    private void applyCommand(int nodeId, long bootId, Command command) {
      List<CommandResult> results =
          applyRecord(
              new ControllerRecord.CommandBatch(
                  nodeId,
                  bootId,
                  CommandLane.of(command),
                  ++sequence,
                  state.getVersion(),
                  List.of(command)));
      if (results.stream().anyMatch(CommandResult::isOk)) {
        acceptedTypes.add(command.getClass());
      }
    }

    private List<CommandResult> applyRecord(ControllerRecord record) {
      byte[] entry;
      try {
        entry =
            ControllerEntry.CODEC.encode(
                new ControllerEntry(runningTimeMs, List.of(record)), getActiveVersion());
      } catch (InactiveVersionException unwritable) {
        return List.of();
      }
      lastRecord = record;
      ControllerStateMachine restarted = new ControllerStateMachine();
      restarted.restoreSnapshot(snapshot);
      ClusterMetadata before = state.getMetadata();
      List<CommandResult> results = applyEntry(state, entry);

      before.forEachShard(this::assertVotesStayValid);
      assertThat(applyEntry(restarted, entry)).isEqualTo(results);
      snapshot = state.captureSnapshot().get();
      assertThat(restarted.getMetadata().getStoredStreams())
          .isEqualTo(state.getMetadata().getStoredStreams());
      assertThat(restarted.getMetadata().getMembership())
          .isEqualTo(state.getMetadata().getMembership());
      assertThat(Arrays.mismatch(restarted.captureSnapshot().get(), snapshot))
          .as("the first different byte of the snapshots")
          .isNegative();
      return results;
    }

    /** An election that loses a voter must start again, or its winner would be refused for ever. */
    private void assertVotesStayValid(ShardId shardId, ShardInfo before) {
      ShardInfo shard = state.getMetadata().getShard(shardId);
      if (shard != null && !shard.hasLeader() && shard.leaderEpoch() == before.leaderEpoch()) {
        assertThat(before.isr().stream().filter(before::isIntactIsrMember))
            .as("the voters of %s, which is now %s", before, shard)
            .allMatch(shard::isIntactIsrMember);
      }
    }

    private ClusterVersion getActiveVersion() {
      return Stream.of(ClusterVersion.values())
          .filter(
              version ->
                  !state.isInitialized()
                      || state.getMetadata().getMembership().upgrade().isActive(version))
          .toList()
          .getLast();
    }

    private static List<CommandResult> applyEntry(ControllerStateMachine machine, byte[] entry) {
      List<CommandResult> results = new ArrayList<>();
      machine.apply(
          machine.getVersion() + 1,
          ControllerEntry.CODEC.decode(entry),
          (_, batchResults) -> results.addAll(batchResults));
      return results;
    }
  }
}
