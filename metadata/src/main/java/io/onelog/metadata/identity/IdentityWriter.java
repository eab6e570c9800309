package io.onelog.metadata.identity;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.disk.IoExecutor;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.DelayTracker;
import io.onelog.metadata.IdentifierSkip;
import io.onelog.metadata.MetadataConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads the identity file and, once started, writes a new generation in every interval. */
final class IdentityWriter {
  private static final Logger LOG = LoggerFactory.getLogger(IdentityWriter.class);

  /**
   * The age, in generation intervals, of the generation that a node must have witnessed to vouch
   * for this directory. Two intervals pass until a witness has stored a generation. The others are
   * the time by which the nodes' stops may differ in one power loss.
   */
  static final int VOUCHING_WINDOW_INTERVALS = 7;

  /** The consecutive failures that stop the node. They fit into the vouching window. */
  private static final int MAX_WRITE_FAILURE_COUNT = 5;

  private record Write(long generation, long durableNanos) {}

  private final EventLoop loop;
  private final MetadataConfig config;
  private final IoExecutor executor;
  private final IdentityFile file;
  private final Counter writeFailures;
  private final DelayTracker writeDelays;
  private final ArrayDeque<Write> recentWrites = new ArrayDeque<>();
  private final List<Runnable> writeCallbacks = new ArrayList<>();
  private UnaryOperator<DiskIdentity> successorFunction = UnaryOperator.identity();
  private Runnable writeListener = () -> {};
  private DiskIdentity durable;

  /** The basis of the next write. */
  private DiskIdentity current;

  private long minVouchingGeneration;
  private boolean isStarted;
  private boolean isWriteOutdated;
  private int consecutiveFailureCount;
  private long lastDurableNanos;

  /** Loads the identity, which blocks. */
  IdentityWriter(
      Environment environment, MetadataConfig config, int nodeId, FileSystem fileSystem) {
    this.loop = environment.loop();
    this.config = config;
    this.writeDelays = new DelayTracker(loop);
    this.executor = fileSystem.createExecutor("identity");
    this.file = new IdentityFile(fileSystem);
    this.writeFailures = environment.metrics().counter("onelog.metadata.identity.write.failures");
    try {
      durable = file.loadOrCreate(DiskIdentity.createEmpty(nodeId, loop.getRandom()));
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot load the identity of nodeId=" + nodeId, failure);
    }
    current = durable;
    minVouchingGeneration = durable.evidence().minVouchingGeneration();
  }

  /**
   * Starts the periodic writes, unless they are running.
   *
   * @param newSuccessorFunction computes the next generation of an identity
   * @param newWriteListener runs after each write, before the callbacks of {@link #changeIdentity},
   *     and in each interval while {@link #isStalled}
   */
  void start(UnaryOperator<DiskIdentity> newSuccessorFunction, Runnable newWriteListener) {
    if (!isStarted) {
      isStarted = true;
      lastDurableNanos = loop.getMonotonicNanos();
      successorFunction = newSuccessorFunction;
      writeListener = newWriteListener;
      loop.schedulePeriodic(config.generationInterval(), this::onTick);
    }
  }

  DelayTracker getWriteDelays() {
    return writeDelays;
  }

  IoExecutor getExecutor() {
    return executor;
  }

  DiskIdentity getDurableIdentity() {
    return durable;
  }

  /** Returns the identity with the changes that are not durable yet. */
  DiskIdentity getCurrentIdentity() {
    return current;
  }

  /** Returns the greatest generation that the loaded directory may have announced. */
  long getMaxAnnouncedGeneration() {
    return durable.generation() + (file.hasUnreadableCopy() ? VOUCHING_WINDOW_INTERVALS : 0);
  }

  /** Returns whether the node has run for a whole vouching window since its durable generation. */
  boolean isStalled() {
    return isStarted && lastDurableNanos < getWindowStartNanos();
  }

  /** Returns whether no periodic write has completed within {@code timeout}. */
  boolean isWriteOverdue(Duration timeout) {
    return isStarted && loop.getMonotonicNanos() - lastDurableNanos > timeout.toNanos();
  }

  private long getWindowStartNanos() {
    return loop.getMonotonicNanos()
        - VOUCHING_WINDOW_INTERVALS * config.generationInterval().toNanos();
  }

  /** Returns the latest generation that was durable before the vouching window began. */
  long computeMinVouchingGeneration() {
    long windowStartNanos = getWindowStartNanos();
    while (!recentWrites.isEmpty() && recentWrites.getFirst().durableNanos() <= windowStartNanos) {
      minVouchingGeneration = recentWrites.removeFirst().generation();
    }
    return minVouchingGeneration;
  }

  /** Writes {@code identity}, and calls {@code onDurable} once the previous one cannot return. */
  void changeIdentity(DiskIdentity identity, Consumer<DiskIdentity> onDurable) {
    current = identity;
    runAfterNextWrite(() -> onDurable.accept(durable));
  }

  /**
   * Stores {@code identity} before {@link #start}, without a new generation. It goes into both
   * files, because a boot cannot order two files of one generation.
   */
  void rewriteGeneration(DiskIdentity identity) {
    if (writeDelays.isRunning()) {
      return;
    }
    writeDelays.startOperation();
    current = identity;
    executor.submit(
        () -> {
          file.write(identity);
          return file.write(identity);
        },
        written -> {
          writeDelays.finishOperation();
          durable = written;
        },
        this::onWriteFailed);
  }

  /** Runs {@code callback} once a generation that is computed after this call is durable. */
  void runAfterNextWrite(Runnable callback) {
    writeCallbacks.add(callback);
    isWriteOutdated = true;
    writeNextGeneration();
  }

  /**
   * Returns the incarnation that the next generation records. Restored voters register before the
   * skip, so witnesses would otherwise keep the greater generations of their lost runs, and refute
   * them at the next boot.
   */
  static long computeGenerationIncarnation(long incarnation, ClusterMetadata metadata) {
    List<IdentifierSkip> skips = metadata.getIdentifierSkips();
    return incarnation == 0 || skips.isEmpty()
        ? incarnation
        : Math.max(incarnation, skips.getLast().retiredIncarnation());
  }

  private void onTick() {
    if (isStalled()) {
      writeListener.run();
    }
    writeNextGeneration();
  }

  private void writeNextGeneration() {
    if (writeDelays.isRunning()) {
      return;
    }
    writeDelays.startOperation();
    isWriteOutdated = false;
    DiskIdentity next = successorFunction.apply(current);
    current = next;
    executor.submit(() -> file.write(next), this::onWritten, this::onWriteFailed);
  }

  private void onWritten(DiskIdentity written) {
    writeDelays.finishOperation();
    consecutiveFailureCount = 0;
    lastDurableNanos = loop.getMonotonicNanos();
    durable = written;
    recentWrites.add(new Write(written.generation(), loop.getMonotonicNanos()));
    writeListener.run();
    if (!isWriteOutdated) {
      List<Runnable> callbacks = List.copyOf(writeCallbacks);
      writeCallbacks.clear();
      callbacks.forEach(Runnable::run);
    }
  }

  /**
   * The next write repeats the whole file. A node that kept acknowledging without new generations
   * would make every later copy of its directory look current.
   */
  private void onWriteFailed(IOException failure) {
    writeDelays.finishOperation();
    writeFailures.increment();
    if (++consecutiveFailureCount >= MAX_WRITE_FAILURE_COUNT) {
      throw new UncheckedIOException(
          "cannot write the identity files, so nodeId=" + durable.nodeId() + " must stop", failure);
    }
    LOG.error("Cannot write the identity file of nodeId={}", durable.nodeId(), failure);
  }
}
