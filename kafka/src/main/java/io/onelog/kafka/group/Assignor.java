package io.onelog.kafka.group;

import static java.util.Objects.requireNonNullElse;

import io.onelog.core.ShardId;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Computes the target assignments of a group in the consumer protocol. */
enum Assignor {
  /** Balances the partition counts, and moves as few partitions as that takes. */
  UNIFORM("uniform"),

  /** Gives each subscriber a range of each topic, so that equal partition numbers stay together. */
  RANGE("range");

  private final String wireName;

  Assignor(String wireName) {
    this.wireName = wireName;
  }

  static @Nullable Assignor findByName(@Nullable String name) {
    return Arrays.stream(values())
        .filter(value -> value.wireName.equals(name))
        .findFirst()
        .orElse(null);
  }

  /** Returns the assignor that most of those members ask for who ask for one. */
  static Assignor selectAssignor(Collection<ConsumerMember> members) {
    return Collections.max(
        List.of(values()),
        Comparator.comparingLong(
            value ->
                members.stream()
                    .filter(member -> value.wireName.equals(member.assignorName))
                    .count()));
  }

  String getWireName() {
    return wireName;
  }

  /** Sets each member's {@code target} from the {@code streams} of all. */
  void assignTargets(Collection<ConsumerMember> members) {
    SortedMap<Integer, Integer> streams = new TreeMap<>();
    // Members with equal subscriptions share one map.
    Set<SortedMap<Integer, Integer>> merged = Collections.newSetFromMap(new IdentityHashMap<>());
    for (ConsumerMember member : members) {
      if (merged.add(member.streams)) {
        streams.putAll(member.streams);
      }
    }
    if (this == RANGE) {
      assignRanges(members, streams);
    } else {
      assignUniformly(members, streams);
    }
  }

  private static void assignRanges(
      Collection<ConsumerMember> members, SortedMap<Integer, Integer> streams) {
    List<ConsumerMember> sorted =
        members.stream()
            .sorted(
                Comparator.comparing(member -> requireNonNullElse(member.instanceId, member.id)))
            .toList();
    members.forEach(member -> member.target.clear());
    streams.forEach(
        (streamId, shardCount) -> {
          List<ConsumerMember> subscribers =
              sorted.stream().filter(member -> member.streams.containsKey(streamId)).toList();
          for (int index = 0; index < shardCount; index++) {
            subscribers
                .get(index * subscribers.size() / shardCount)
                .target
                .add(new ShardId(streamId, index));
          }
        });
  }

  private static void assignUniformly(
      Collection<ConsumerMember> members, SortedMap<Integer, Integer> streams) {
    Map<ShardId, ConsumerMember> owners = new HashMap<>();
    for (ConsumerMember member : members) {
      member.target.removeIf(shard -> !member.streams.containsKey(shard.streamId()));
      member.target.forEach(shard -> owners.put(shard, member));
    }
    NavigableSet<ConsumerMember> byLoad =
        new TreeSet<>(
            Comparator.<ConsumerMember>comparingInt(member -> member.target.size())
                .thenComparing(member -> member.id));
    byLoad.addAll(members);
    streams.forEach(
        (streamId, shardCount) -> {
          for (int index = 0; index < shardCount; index++) {
            ShardId shard = new ShardId(streamId, index);
            if (!owners.containsKey(shard)) {
              changeTarget(byLoad, findLeastLoaded(byLoad, shard), target -> target.add(shard));
            }
          }
        });
    while (moveOnePartition(byLoad)) {
      // Each move lowers the sum of the squared loads, so the loop ends.
    }
  }

  /**
   * Moves a partition from the most loaded member that has one which a far less loaded one can
   * take.
   */
  private static boolean moveOnePartition(NavigableSet<ConsumerMember> byLoad) {
    for (ConsumerMember donor : byLoad.reversed()) {
      if (donor.target.size() - byLoad.getFirst().target.size() < 2) {
        break;
      }
      for (int streamId : donor.streams.keySet()) {
        SortedSet<ShardId> shards =
            donor.target.subSet(new ShardId(streamId, 0), new ShardId(streamId + 1, 0));
        if (shards.isEmpty()) {
          continue;
        }
        ShardId shard = shards.getLast();
        ConsumerMember recipient = findLeastLoaded(byLoad, shard);
        if (donor.target.size() - recipient.target.size() >= 2) {
          changeTarget(byLoad, donor, target -> target.remove(shard));
          changeTarget(byLoad, recipient, target -> target.add(shard));
          return true;
        }
      }
    }
    return false;
  }

  private static ConsumerMember findLeastLoaded(
      NavigableSet<ConsumerMember> byLoad, ShardId shard) {
    return byLoad.stream()
        .filter(member -> member.streams.containsKey(shard.streamId()))
        .findFirst()
        .orElseThrow();
  }

  private static void changeTarget(
      NavigableSet<ConsumerMember> byLoad, ConsumerMember member, Consumer<Set<ShardId>> change) {
    byLoad.remove(member);
    change.accept(member.target);
    byLoad.add(member);
  }
}
