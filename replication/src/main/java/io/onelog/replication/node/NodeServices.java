package io.onelog.replication.node;

import io.onelog.replication.RetentionGuard;
import io.onelog.replication.ShardStateMachineFactory;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.replication.follower.AckSender;
import io.onelog.replication.leader.GroupCommit;
import java.util.function.IntPredicate;

/** The node-wide objects that every replica uses. */
record NodeServices(
    ReplicationContext context,
    GroupCommit groupCommit,
    AckSender ackSender,
    CommitDispatcher commitDispatcher,
    ShardStateMachineFactory stateMachineFactory,
    RetentionGuard retentionGuard,
    IntPredicate isNodeConnected) {}
