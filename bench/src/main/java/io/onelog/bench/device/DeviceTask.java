package io.onelog.bench.device;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.onelog.bench.audit.Ledgers;
import io.onelog.bench.task.LoadTask;
import io.onelog.bench.task.TaskContext;
import io.onelog.bench.workload.DeviceRange;
import io.onelog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a range of devices on as many event loops as their rate needs. */
public final class DeviceTask implements LoadTask {
  private static final Logger LOG = LoggerFactory.getLogger(DeviceTask.class);

  /** A loop saturates near 25,000/s, mostly in system calls. See journal/09-load-generator.md. */
  private static final int READINGS_PER_SECOND_PER_LOOP = 10_000;

  /** All devices should be able to receive a broadcast within a fifth of a second, its gate. */
  private static final long BROADCAST_RATE_FACTOR = 5;

  private static final long DELETION_TIMEOUT_SECONDS = 20;

  private record Partition(EventLoop loop, Connector connector, DeviceLoop devices) {}

  private final EventLoopGroup group;
  private final DeviceRange range;
  private final boolean keepsSessions;
  private final List<Partition> partitions = new ArrayList<>();

  /** Starts to connect the devices in {@code range}. */
  public DeviceTask(TaskContext context, DeviceRange range) {
    Workload workload = context.plan().workload();
    long rate = (long) workload.rate() * range.getSize() / workload.deviceCount();
    long peakRate = workload.broadcast() ? rate + range.getSize() * BROADCAST_RATE_FACTOR : rate;
    int loopCount =
        Math.clamp(
            Math.ceilDiv(peakRate, READINGS_PER_SECOND_PER_LOOP),
            1,
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 3));
    this.range = range;
    this.keepsSessions = workload.keepsSessions();
    this.group =
        new MultiThreadIoEventLoopGroup(
            loopCount,
            new DefaultThreadFactory("bench-devices", true),
            TcpConnector.createIoHandlerFactory()) {
          @Override
          protected IoEventLoop newChild(
              Executor executor, IoHandlerFactory handlers, Object... arguments) {
            return new PollingEventLoop(
                this, executor, handlers, workload.generator(), rate / loopCount);
          }
        };
    for (DeviceRange part : range.split(loopCount)) {
      EventLoop loop = group.next();
      Connector connector = new TcpConnector(context, loop);
      DeviceLoop devices = new DeviceLoop(context, connector, part);
      partitions.add(new Partition(loop, connector, devices));
      connector.schedule(0, devices::connectDevices);
    }
  }

  @Override
  public boolean isReady() {
    return partitions.stream().allMatch(partition -> partition.devices().isReady());
  }

  @Override
  public void start() {
    for (Partition partition : partitions) {
      partition.connector().schedule(0, partition.devices()::publishDueReadings);
    }
  }

  @Override
  public boolean isDrained() {
    return partitions.stream().allMatch(partition -> partition.devices().isDrained());
  }

  @Override
  public void stopSending(Ledgers ledgers) throws InterruptedException {
    for (Partition partition : partitions) {
      ledgers.addAll(partition.loop().submit(partition.devices()::stop).sync().getNow());
    }
  }

  @Override
  public void deleteBrokerState() throws InterruptedException {
    if (keepsSessions) {
      return;
    }
    CountDownLatch remaining = new CountDownLatch(range.getSize());
    for (Partition partition : partitions) {
      partition.connector().schedule(0, () -> partition.devices().deleteSessions(remaining));
    }
    if (!remaining.await(DELETION_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      LOG.warn(
          "{} sessions were not deleted within {} s",
          remaining.getCount(),
          DELETION_TIMEOUT_SECONDS);
    }
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
