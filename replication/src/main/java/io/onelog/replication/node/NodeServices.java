package io.onelog.replication.node;

import io.onelog.replication.AppendListener;
import io.onelog.replication.RetentionGuard;
import io.onelog.replication.ShardStateMachineFactory;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.follower.AckSender;
import io.onelog.replication.leader.GroupCommit;
import java.util.List;
import java.util.function.IntPredicate;

/** The objects that all replicas of a loop use. */
record NodeServices(
    ReplicationContext context,
    GroupCommit groupCommit,
    AckSender ackSender,
    CommitDispatcher commitDispatcher,
    List<AppendListener> appendListeners,
    ShardStateMachineFactory stateMachineFactory,
    RetentionGuard retentionGuard,
    IntPredicate isNodeConnected) {}
