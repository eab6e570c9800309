package io.onelog.metadata.ratis;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.onelog.core.Environment;
import io.onelog.core.HostPort;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.time.ClusterClock;
import io.onelog.metadata.consensus.ConsensusLog;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import io.onelog.transport.NetworkMessenger;
import io.onelog.transport.TransportConfig;
import io.onelog.transport.netty.LoopGroup;
import io.onelog.transport.netty.NativeEventLoop;
import io.onelog.transport.netty.NettyNetwork;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;

/** A Ratis voter on its own loop and loopback socket, whose state is the list of its entries. */
final class TestVoter implements ConsensusLog.Listener {
  private static final RatisConfig CONFIG =
      new RatisConfig(Duration.ofMillis(300), Duration.ofSeconds(1), 20, 1024);
  private static final RecordCodec<State> STATE_CODEC = RecordCodec.of(State.class);

  record State(long index, List<String> entries) {}

  final long voterId;
  final List<Throwable> failures = new CopyOnWriteArrayList<>();
  final AtomicInteger maxCycleEntryCount = new AtomicInteger();
  volatile State state = new State(0, List.of());
  volatile Duration entryDuration = Duration.ZERO;
  volatile boolean isOpen;
  volatile boolean isLeader;
  volatile long leaderTerm;
  volatile boolean isDamaged;
  volatile @Nullable String logFailure;
  volatile boolean isDiverged;
  volatile boolean hasLoadedSnapshot;
  volatile boolean isDelayingAdmissions;
  final List<Runnable> delayedAdmissions = new CopyOnWriteArrayList<>();

  /** For how long a request occupies the link to a node id. */
  volatile BiFunction<Integer, RpcChannel.Request, Duration> transmissionTime =
      (_, _) -> Duration.ZERO;

  /** The nodes that get none of this voter's messages. */
  volatile IntPredicate isCutOff = _ -> false;

  private final Map<Endpoint, Queue<RpcChannel.Request>> linkQueues = new HashMap<>();
  private final LoopGroup group;
  private final NativeEventLoop loop;
  private final ConsensusLog log;
  private volatile boolean isMuted;
  private int cycleEntryCount;

  TestVoter(
      int nodeId, List<HostPort> addresses, Path directory, ConsensusLog.Membership membership) {
    voterId = membership.voterId();
    group = new LoopGroup("voter-" + nodeId, ClusterClock.createForHost(), failures::add);
    loop = group.createLoop("main");
    log =
        loop.call(
            () -> {
              Environment environment = new Environment(loop, new SimpleMeterRegistry());
              NetworkMessenger messenger =
                  new NetworkMessenger(
                      environment,
                      new NettyNetwork(loop, false),
                      Endpoint.ofNode(nodeId),
                      TransportConfig.DEFAULT);
              messenger.listen(addresses.get(nodeId), addresses.get(nodeId));
              for (int peerId = 0; peerId < addresses.size(); peerId++) {
                messenger.setAddress(peerId, addresses.get(peerId));
              }
              environment.getVersionGate().markActive(ClusterVersion.NEWEST);
              return RatisConsensusLog.create(
                  environment.withLoop(wrapLoop()), wrapMessenger(messenger), directory, CONFIG);
            });
    loop.execute(() -> log.open(membership, this));
  }

  void append(String entry) {
    loop.execute(() -> log.append(entry.getBytes(StandardCharsets.UTF_8)));
  }

  /** Appends more often than the election timeout, so that Ratis's leader is never idle. */
  void startPeriodicAppends() {
    loop.execute(() -> loop.schedulePeriodic(CONFIG.electionTimeout(), () -> append("periodic")));
  }

  boolean hasFlushedEntry() {
    try {
      return readField(log, "voter") instanceof RatisVoter voter && voter.getFlushIndex() >= 0;
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError(failure.getMessage(), failure);
    }
  }

  boolean mayOthersFormQuorum() {
    try {
      return loop.call(((VoterLinks) readField(log, "links"))::mayOthersFormQuorum);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError(failure.getMessage(), failure);
    }
  }

  void dropOutgoingMessages() {
    isMuted = true;
  }

  /** Runs {@code action} while holding a monitor that the log's writer takes after each write. */
  void runWithStalledDisk(Runnable action) throws ReflectiveOperationException {
    var division = (RaftServer.Division) readField(readField(log, "voter"), "division");
    synchronized (readField(division.getRaftLog(), "flushLock")) {
      action.run();
    }
  }

  /** Runs {@code action} while holding the monitor that the writing of a snapshot takes. */
  void runWithStalledSnapshot(Runnable action) throws ReflectiveOperationException {
    var division = (RaftServer.Division) readField(readField(log, "voter"), "division");
    synchronized (division.getStateMachine()) {
      action.run();
    }
  }

  /** Closes the log while a snapshot waits for the loop. Returns the outcome of that snapshot. */
  Future<Long> closeDuringSnapshot() throws ReflectiveOperationException {
    var division = (RaftServer.Division) readField(readField(log, "voter"), "division");
    FutureTask<Long> snapshot = new FutureTask<>(division.getStateMachine()::takeSnapshot);
    return loop.call(
        () -> {
          Thread thread = Thread.ofPlatform().start(snapshot);
          VoterGroupTestBase.waitUntil(() -> thread.getState() == Thread.State.TIMED_WAITING);
          log.close();
          return snapshot;
        });
  }

  private static Object readField(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }

  private Messenger wrapMessenger(Messenger messenger) {
    return (Messenger)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Messenger.class},
            (_, method, arguments) -> {
              boolean isSend = method.getName().equals("send");
              if (isSend && isCutOff.test(((Endpoint) arguments[0]).nodeId())) {
                return null;
              }
              if (isSend && !isMuted && arguments[1] instanceof RpcChannel.Request request) {
                Endpoint target = (Endpoint) arguments[0];
                Queue<RpcChannel.Request> queue =
                    linkQueues.computeIfAbsent(target, _ -> new ArrayDeque<>());
                queue.add(request);
                if (queue.size() == 1) {
                  transmitRequests(messenger, target, queue);
                }
                return null;
              }
              return isSend && isMuted ? null : method.invoke(messenger, arguments);
            });
  }

  private void transmitRequests(
      Messenger messenger, Endpoint target, Queue<RpcChannel.Request> queue) {
    loop.schedule(
        transmissionTime.apply(target.nodeId(), queue.element()),
        () -> {
          messenger.send(target, queue.remove());
          if (!queue.isEmpty()) {
            transmitRequests(messenger, target, queue);
          }
        });
  }

  private EventLoop wrapLoop() {
    return (EventLoop)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {EventLoop.class},
            (_, method, arguments) ->
                isDelayingAdmissions && isReportingAdmission()
                    ? delayedAdmissions.add((Runnable) arguments[0])
                    : method.invoke(loop, arguments));
  }

  private static boolean isReportingAdmission() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames.anyMatch(
                    frame -> frame.getMethodName().equals("notifyConfigurationChanged")));
  }

  void deliverDelayedAdmissions() {
    delayedAdmissions.forEach(loop::execute);
  }

  /** Runs {@code action} and then the delayed admissions in one task of the loop. */
  void deliverAdmissionsAfter(Consumer<ConsensusLog> action) {
    loop.call(
        () -> {
          isOpen = false;
          action.accept(log);
          delayedAdmissions.forEach(Runnable::run);
          return true;
        });
  }

  void replaceVoter(ConsensusLog.Membership membership) {
    isOpen = false;
    loop.execute(
        () -> {
          log.retireVoter();
          log.open(membership, this);
        });
  }

  boolean ensureVoter(int nodeId, long newVoterId) {
    return loop.call(() -> log.ensureVoter(nodeId, newVoterId));
  }

  boolean ensureNonVoter(int nodeId) {
    return loop.call(() -> log.ensureNonVoter(nodeId));
  }

  void transferLeadershipIfDiskIsSlow(int nodeId) {
    loop.execute(
        () -> {
          if (log.isDiskSlow()) {
            log.transferLeadership(nodeId);
          }
        });
  }

  void stop() {
    loop.call(
        () -> {
          log.close();
          return true;
        });
    group.close();
  }

  @Override
  public void onOpened() {
    isOpen = true;
  }

  /** Ignores an entry that a retry has repeated, as the controller does. */
  @Override
  public void onCommitted(long index, byte[] entry) {
    countEntryInCycle();
    state =
        new State(
            index,
            Stream.concat(
                    state.entries().stream(), Stream.of(new String(entry, StandardCharsets.UTF_8)))
                .distinct()
                .toList());
  }

  /** Charges a whole budget, and counts the entries until a timer gets to run. */
  private void countEntryInCycle() {
    LockSupport.parkNanos(entryDuration.toNanos());
    loop.getWorkBudget().exhaust();
    maxCycleEntryCount.accumulateAndGet(++cycleEntryCount, Math::max);
    loop.schedule(Duration.ofNanos(1), () -> cycleEntryCount = 0);
  }

  @Override
  public void onSnapshot(long index, byte[] snapshot) {
    state = STATE_CODEC.decode(snapshot);
    hasLoadedSnapshot = true;
  }

  @Override
  public Supplier<byte[]> captureSnapshot() {
    State captured = state;
    return () -> STATE_CODEC.encode(captured);
  }

  @Override
  public void onLeadershipAcquired(long term) {
    leaderTerm = term;
    isLeader = true;
  }

  @Override
  public void onLeadershipLost() {
    isLeader = false;
  }

  @Override
  public void onFailureChanged(@Nullable String failure) {
    logFailure = failure;
  }

  @Override
  public void onStorageDamaged() {
    isDamaged = true;
  }

  @Override
  public void onLogDiverged(String reason) {
    isDiverged = true;
  }
}
