package io.onelog.bench.device;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.onelog.bench.device.OfflineSessionLoop.Step;
import io.onelog.bench.task.LoadTask;
import io.onelog.bench.task.TaskContext;
import io.onelog.bench.workload.DeviceRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the sessions of offline devices before the run, and resumes a sample after it. */
public final class OfflineSessionTask implements LoadTask {
  private static final Logger LOG = LoggerFactory.getLogger(OfflineSessionTask.class);

  /** Fits between a worker's 18,000 devices and a limit of 20,000 open files. */
  private static final int MAX_CONNECTION_COUNT = 1_024;

  private static final int DEVICES_PER_LOOP = 500_000;
  private static final int MAX_LOOP_COUNT = 4;

  /** Below the time for which the coordinator waits for a silent worker. */
  private static final long DELETION_TIMEOUT_SECONDS = 60;

  private final TaskContext context;
  private final EventLoopGroup group;
  private final List<OfflineSessionLoop> loops;
  private CompletableFuture<Void> pass;

  /** Starts to subscribe the devices in {@code range}, which must not be empty. */
  public OfflineSessionTask(TaskContext context, DeviceRange range) {
    int loopCount = Math.min(Math.ceilDiv(range.getSize(), DEVICES_PER_LOOP), MAX_LOOP_COUNT);
    this.context = context;
    this.group =
        new MultiThreadIoEventLoopGroup(
            loopCount,
            new DefaultThreadFactory("bench-offline", true),
            TcpConnector.createIoHandlerFactory());
    this.loops =
        range.split(loopCount).stream()
            .map(
                part ->
                    new OfflineSessionLoop(
                        context,
                        new TcpConnector(context, group.next()),
                        part,
                        MAX_CONNECTION_COUNT / loopCount))
            .toList();
    this.pass = startPass(Step.SUBSCRIBE, 0);
  }

  @Override
  public boolean isReady() {
    return pass.isDone();
  }

  @Override
  public void start() {
    pass =
        startPass(
            Step.VERIFY,
            context.plan().workload().getEndNanos() - context.clock().getElapsedNanos());
  }

  @Override
  public boolean isDrained() {
    return pass.isDone();
  }

  @Override
  public void deleteBrokerState() throws InterruptedException {
    if (context.plan().workload().keepsSessions()) {
      return;
    }
    try {
      startPass(Step.DELETE, 0).get(DELETION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException _) {
      LOG.warn("Some offline sessions were not deleted within {} s", DELETION_TIMEOUT_SECONDS);
    }
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private CompletableFuture<Void> startPass(Step step, long delayNanos) {
    return CompletableFuture.allOf(
        loops.stream()
            .map(loop -> loop.startPass(step, delayNanos))
            .toArray(CompletableFuture<?>[]::new));
  }
}
