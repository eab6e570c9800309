package io.onelog.metadata.ratis;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.MemoizedSupplier;

/** The members of one Ratis 3.2.2 server that have no public access. No other class reflects. */
final class RatisInternals {
  private final RaftServer.Division division;
  private final Object state;
  private final Method submitUpdateCommitEvent;

  RatisInternals(RaftServer.Division division) {
    this.division = division;
    this.state = invokeMethod(findMethod(division, "getState"), division);
    this.submitUpdateCommitEvent = findMethod(division, "submitUpdateCommitEvent");
  }

  /** Makes the server, which has not started, take its log from {@code factory}. */
  void setLogFactory(Supplier<RaftLog> factory) {
    setField(state, "log", MemoizedSupplier.valueOf(factory));
  }

  void setProperties(DivisionProperties properties) {
    setField(division, "divisionProperties", properties);
  }

  /** Adopts the configuration in {@code entry}, if it has one. */
  void loadConfiguration(LogEntryProto entry) {
    invokeMethod(findMethod(state, "setRaftConf", LogEntryProto.class), state, entry);
  }

  /** Lets a leader count its own flushed entries. */
  void notifyFlushed() {
    invokeMethod(submitUpdateCommitEvent, division);
  }

  /** Fails the request of {@code entry}, and drops the configurations from its index on. */
  void notifyTruncated(LogEntryProto entry) {
    invokeMethod(
        findMethod(division, "notifyTruncatedLogEntry", LogEntryProto.class), division, entry);
  }

  /** Starts the election timer of a server that waits for its admission. Requires its monitor. */
  void startAsFollower() {
    invokeMethod(
        findMethod(division, "startAsPeer", RaftPeerRole.class), division, RaftPeerRole.FOLLOWER);
  }

  /** Sets the term and the vote in memory. Requires the server's monitor. */
  void setVote(long term, RaftPeerId candidateId) {
    invokeMethod(findMethod(state, "updateCurrentTerm", long.class), state, term);
    invokeMethod(findMethod(state, "grantVote", RaftPeerId.class), state, candidateId);
  }

  private static Method findMethod(Object owner, String name, Class<?>... parameterTypes) {
    try {
      Method method = owner.getClass().getDeclaredMethod(name, parameterTypes);
      method.setAccessible(true);
      return method;
    } catch (NoSuchMethodException failure) {
      throw new LinkageError(owner.getClass() + " lacks the method " + name, failure);
    }
  }

  private static Object invokeMethod(Method method, Object owner, Object... arguments) {
    try {
      return method.invoke(owner, arguments);
    } catch (InvocationTargetException failure) {
      throw new IllegalStateException(method + " failed", failure);
    } catch (IllegalAccessException failure) {
      throw new LinkageError("cannot call " + method, failure);
    }
  }

  private static void setField(Object owner, String name, Object value) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      field.set(owner, value);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("cannot set " + name + " of " + owner.getClass(), failure);
    }
  }
}
