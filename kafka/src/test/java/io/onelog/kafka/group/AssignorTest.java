package io.onelog.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.GroupMember;
import io.onelog.testkit.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class AssignorTest {
  @Property(tries = 200, seed = "1")
  void shouldAssignEachPartitionToOneSubscriber(@ForAll long seed, @ForAll Assignor assignor) {
    SplittableRandom random = new SplittableRandom(seed);
    List<ConsumerMember> members = new ArrayList<>();
    Set<ShardId> expected = new TreeSet<>();
    for (int count = random.nextInt(1, 12); count > 0; count--) {
      ConsumerMember member = createMember("m" + count, Map.of());
      random.ints(2, 1, 5).forEach(streamId -> member.streams.put(streamId, 3 * streamId));
      member.streams.forEach(
          (id, shardCount) ->
              IntStream.range(0, shardCount)
                  .forEach(index -> expected.add(new ShardId(id, index))));
      members.add(member);

      assignor.assignTargets(members);

      assertThat(members.stream().flatMap(each -> each.target.stream()))
          .containsExactlyInAnyOrderElementsOf(expected);
      assertThat(members)
          .allMatch(
              each ->
                  each.target.stream()
                      .allMatch(shard -> each.streams.containsKey(shard.streamId())));
    }
  }

  @Test
  void shouldMovePartitionsOnlyToTheNewMember() {
    List<ConsumerMember> members = new ArrayList<>();
    for (int count = 1; count <= 20; count++) {
      List<Set<ShardId>> before =
          members.stream().map(member -> Set.copyOf(member.target)).toList();
      members.add(createMember("m" + count, Map.of(1, 48, 2, 7)));

      Assignor.UNIFORM.assignTargets(members);

      for (int index = 0; index < count; index++) {
        assertThat(members.get(index).target.size()).isBetween(55 / count, Math.ceilDiv(55, count));
      }
      for (int index = 0; index < before.size(); index++) {
        assertThat(members.get(index).target).isSubsetOf(before.get(index));
      }
    }
  }

  private static ConsumerMember createMember(String id, Map<Integer, Integer> streams) {
    ConsumerMember member =
        new ConsumerMember(
            id,
            null,
            "client",
            "host",
            new MemberSession(
                new Simulator(1).getHost("node").startProcess(), GroupMember.NO_DEADLINE));
    member.streams.putAll(streams);
    return member;
  }
}
