package io.onelog.metadata.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.NodeBuild;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.VoterSet;
import io.onelog.metadata.placement.DiskBudget;
import io.onelog.metadata.placement.MovePlanner;
import io.onelog.metadata.placement.RepairPlanner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * An exception in the state machine would stop every voter at every start. So it must survive the
 * commands of nodes in any order and with stale arguments, and its snapshot must equal its log.
 */
class RandomCommandsTest extends StateMachineTestBase {
  private static final int NODE_COUNT = 6;
  private static final int STEP_COUNT = 600;
  private static final HostPort ADDRESS = new HostPort("host", 1);

  private Random random = new Random(0);

  /** The image from which commands take their arguments. It is often a few entries old. */
  private ClusterMetadata image = ClusterMetadata.EMPTY;

  RandomCommandsTest() {
    super(VoterSet.createConfigured(Map.of(0, ADDRESS, 1, ADDRESS, 2, ADDRESS)), NodeRole.values());
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("onelog.test.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldApplyCommandsInAnyOrder(int seed) {
    random = new Random(seed);
    activateVersion(ClusterVersion.NEWEST.getNumber());
    for (int step = 0; step < STEP_COUNT; step++) {
      if (step == 0 || random.nextBoolean()) {
        image = stateMachine.getMetadata();
      }
      runningTimeMs += random.nextInt(60_000);
      ControllerStateMachine restored = new ControllerStateMachine();
      restored.restoreSnapshot(stateMachine.captureSnapshot().get());
      ControllerRecord record = drawRecord();

      applyRecord(record);

      restored.apply(
          stateMachine.getVersion(),
          new ControllerEntry(runningTimeMs, List.of(record)),
          (_, _) -> {});
      assertThat(restored.captureSnapshot().get())
          .as("the state after a snapshot and %s", record)
          .isEqualTo(stateMachine.captureSnapshot().get());
    }
  }

  private ControllerRecord drawRecord() {
    int nodeId = random.nextInt(NODE_COUNT);
    List<ShardId> shardIds = new ArrayList<>();
    image.forEachShard((shardId, _) -> shardIds.add(shardId));
    ShardId shardId = drawElement(shardIds);
    ShardInfo shard = requireNonNull(image.getShard(shardId));
    int leaderId = shard.hasLeader() ? shard.leaderId() : nodeId;
    int senderId = drawElement(image.getNodes().stream().map(NodeInfo::id).toList());
    return switch (random.nextInt(12)) {
      case 0 ->
          createRegistration(
              nodeId,
              random.nextInt(8) == 0 ? 2 : 1,
              new NodeBuild("new", ClusterVersion.NEWEST.getNumber(), 5000));
      case 1 ->
          new ControllerRecord.SetLiveness(
              nodeId, image.getIncarnation(nodeId), random.nextInt(3) > 0);
      case 2, 3 ->
          new ControllerRecord.ElectLeader(shardId, shard.leaderEpoch(), drawElement(shard.isr()));
      case 4 -> drawPlannedRecord(nodeId);
      case 5, 6, 7 -> createBatch(leaderId, drawLeaderCommand(shardId, shard, leaderId));
      case 8 -> createBatch(senderId, drawMembershipCommand(nodeId, shardId));
      case 9 -> createBatch(senderId, drawGroupCommand(shardId));
      default -> createBatch(senderId, drawStreamCommand(shardId));
    };
  }

  private ControllerRecord drawPlannedRecord(int nodeId) {
    List<ControllerRecord> records = new ArrayList<>(MovePlanner.planMoves(image, 1));
    records.addAll(RepairPlanner.planRepairs(image, 1, DiskBudget.createUnlimited(image)));
    records.add(new ControllerRecord.StartReplacement(nodeId, image.getIncarnation(nodeId), true));
    records.add(new ControllerRecord.CompleteVoterChange(image.getMembership().voters().version()));
    records.add(new ControllerRecord.ExpireGroups(600_000, true));
    records.add(new ControllerRecord.SkipIdentifiers(16, List.of()));
    return drawElement(records);
  }

  private Command drawLeaderCommand(ShardId shardId, ShardInfo shard, int leaderId) {
    StreamInfo stream = requireNonNull(image.getStoredStream(shardId.streamId()));
    int epoch = shard.leaderEpoch();
    long offset = random.nextInt(100);
    return switch (random.nextInt(12)) {
      case 0 -> new Command.ResignLeadership(shardId, epoch, drawElement(shard.isr()));
      case 1 -> new Command.ReportDamagedReplicas(List.of(shardId));
      case 2 -> new Command.ReportUnreadableReplica(shardId);
      case 3 -> new Command.ReportLostOffsets(shardId, epoch, offset);
      case 4, 5 -> new Command.CompleteHandoff(shardId, epoch, stream.getShardCount(), offset);
      case 6, 7, 8 ->
          new Command.ReportShardUsage(
              stream.id(),
              stream.growthRequest() == null ? 0 : stream.growthRequest().id(),
              List.of(
                  new Command.ShardUsage(
                      shardId.index(), epoch, random.nextBoolean(), random.nextBoolean())));
      default -> {
        List<Command.IsrMember> members =
            shard.replicas().stream()
                .filter(id -> id == leaderId || random.nextInt(4) > 0)
                .map(id -> new Command.IsrMember(id, image.getIncarnation(id)))
                .toList();
        yield new Command.ChangeIsr(
            List.of(
                new Command.IsrChange(
                    shardId, epoch, shard.isrVersion(), members, shard.damaged(), Map.of())));
      }
    };
  }

  private Command drawMembershipCommand(int nodeId, ShardId shardId) {
    return switch (random.nextInt(9)) {
      case 0, 1 -> new Command.SetDraining(nodeId, random.nextBoolean());
      case 2, 3 -> new Command.RemoveNode(nodeId);
      case 4 -> new Command.SetVoter(nodeId, random.nextBoolean());
      case 5 -> new Command.MoveShard(shardId, drawReplicas());
      case 6 -> Command.AcquireStopLease.createForced(nodeId);
      case 7 -> new Command.AcceptDataLoss(drawReplicas().subList(0, random.nextInt(1, 3)));
      default -> new Command.AcceptLastCopyDamage(List.of(nodeId));
    };
  }

  private Command drawGroupCommand(ShardId shardId) {
    String groupId = "g" + random.nextInt(2);
    return switch (random.nextInt(9)) {
      case 0 -> new Command.DeleteGroup(groupId);
      case 1 -> new Command.DeleteOffsets(groupId, List.of(shardId));
      case 2 -> new Command.ProtectGroup(groupId);
      case 3 -> new Command.ReleaseGroup(groupId, null);
      case 4 ->
          new Command.CountRemovedGroups(
              image.getVersion(), List.of(new Command.ShardRange(shardId, 0, 100, List.of())));
      default ->
          new Command.CommitOffsets(
              groupId, -1, Map.of(shardId, new CommittedOffset(random.nextInt(100), -1, "")));
    };
  }

  private Command drawStreamCommand(ShardId shardId) {
    String name = "s" + random.nextInt(2);
    StreamInfo stream =
        image.getStreams().stream()
            .filter(each -> each.name().equals(name))
            .findFirst()
            .orElse(null);
    int shardCount = stream == null ? 1 : stream.getShardCount();
    return switch (random.nextInt(12)) {
      case 0 -> new Command.DeleteStream(stream == null ? 99 : stream.id());
      case 1, 2 -> new Command.CreateStream(name, 1, StreamConfig.createDefault(name), false);
      case 3 ->
          new Command.CreateStream(
              name, 1, StreamConfig.createDefault(name), false, List.of(drawReplicas()));
      case 4, 5 -> new Command.AddShards(name, Math.min(8, 2 * shardCount), false, List.of());
      case 6 -> new Command.AddShards(name, shardCount + 1, false, List.of(drawReplicas()));
      case 7 -> new Command.CreateTransactionStream();
      case 8 -> new Command.ExtendReadIntents(Map.of(0, Set.of(shardId.streamId())));
      case 9 ->
          new Command.ReportSealedShards(
              List.of(
                  new Command.SealedShard(
                      shardId, random.nextInt(100), random.nextBoolean(), false)));
      default ->
          stream == null
              ? new Command.Barrier()
              : new Command.RestoreStream(stream, Collections.nCopies(shardCount, 0), 9, 1000);
    };
  }

  private List<Integer> drawReplicas() {
    List<Integer> nodeIds = new ArrayList<>(IntStream.range(0, NODE_COUNT).boxed().toList());
    Collections.shuffle(nodeIds, random);
    return List.copyOf(nodeIds.subList(0, 3));
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
