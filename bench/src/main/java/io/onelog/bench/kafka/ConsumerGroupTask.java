package io.onelog.bench.kafka;

import io.onelog.bench.audit.GroupTracker;
import io.onelog.bench.audit.Ledgers;
import io.onelog.bench.task.LoadTask;
import io.onelog.bench.task.TaskContext;
import io.onelog.bench.workload.RunPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.admin.Admin;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs all members of one consumer group of the readings topic. */
public final class ConsumerGroupTask implements LoadTask {
  private static final Logger LOG = LoggerFactory.getLogger(ConsumerGroupTask.class);
  private static final long DELETION_TIMEOUT_SECONDS = 3;

  private final RunPlan plan;
  private final int group;
  private final int partitionCount;
  private final GroupTracker tracker;
  private final List<GroupMember> members = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();

  /** Starts the members, which read from {@code startOffsets}, indexed by partition. */
  public ConsumerGroupTask(TaskContext context, int group, long[] startOffsets) {
    this.plan = context.plan();
    this.group = group;
    this.partitionCount = startOffsets.length;
    this.tracker = new GroupTracker(plan, group, startOffsets, context.findings());
    for (int index = 0; index < plan.workload().consumersPerGroup(); index++) {
      GroupMember member =
          new GroupMember(
              context, group, tracker, KafkaClients.createGroupMember(plan, group, index));
      members.add(member);
      threads.add(
          context.startThread("bench-group-" + group + "-" + index, member::consumeUntilStopped));
    }
  }

  @Override
  public boolean isReady() {
    return members.stream().allMatch(member -> member.getAssignedCount() >= 0)
        && members.stream().mapToInt(GroupMember::getAssignedCount).sum() == partitionCount;
  }

  @Override
  public void start() {
    // The members are polling already.
  }

  @Override
  public boolean isDrained() {
    return true;
  }

  @Override
  public boolean hasReached(long[] endOffsets) {
    synchronized (tracker) {
      return tracker.hasReached(endOffsets);
    }
  }

  @Override
  public void requestStop() {
    members.forEach(GroupMember::requestStop);
  }

  @Override
  public void stop(Ledgers ledgers) throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
    ledgers.groups().add(tracker.createLedger());
  }

  @Override
  public void deleteBrokerState() throws InterruptedException {
    String groupId = plan.getGroupId(group);
    Admin admin = KafkaClients.createAdmin(plan, "admin-" + group);
    try {
      admin
          .deleteConsumerGroups(List.of(groupId))
          .all()
          .get(DELETION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      LOG.warn("Group {} was not deleted and may hold back retention: {}", groupId, e.toString());
    } finally {
      admin.close(Duration.ZERO);
    }
  }

  @Override
  public void close() {
    requestStop();
  }
}
