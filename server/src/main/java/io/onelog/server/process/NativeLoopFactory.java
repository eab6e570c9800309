package io.onelog.server.process;

import io.onelog.core.loop.EventLoop;
import io.onelog.server.LoopFactory;
import io.onelog.transport.netty.LoopGroup;
import io.onelog.transport.netty.NativeEventLoop;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Creates loops in the {@code group} of the main loop, before that starts to balance them. */
record NativeLoopFactory(LoopGroup group, ServerNetworks networks, Duration pollInterval)
    implements LoopFactory {
  private static final Executor WORKERS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("validation-", 1).factory());

  @Override
  public EventLoop createLoop(String name) {
    return group.createLoop(name);
  }

  @Override
  public IoLoop createKafkaLoop(String name) {
    NativeEventLoop loop = group.createLoop(name, pollInterval, pollInterval);
    return new IoLoop(loop, networks.createForKafka(loop));
  }

  @Override
  public Executor getWorkers() {
    return WORKERS;
  }
}
