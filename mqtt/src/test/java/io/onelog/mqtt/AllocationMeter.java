package io.onelog.mqtt;

import com.sun.management.ThreadMXBean;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.loop.WorkBudget;
import io.onelog.core.time.ClusterClock;
import io.onelog.replication.ShardStateMachine;
import io.onelog.transport.Messenger;
import java.lang.management.ManagementFactory;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/** Counts the bytes that chosen components allocate, without those of the simulator around them. */
final class AllocationMeter {
  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private boolean isCounting;
  private long startBytes;
  private long allocatedBytes;

  private long frameCount;

  void resetCounts() {
    allocatedBytes = 0;
    frameCount = 0;
  }

  /** Returns the number of messages that the wrapped messengers have handled. */
  long getFrameCount() {
    return frameCount;
  }

  long getAllocatedBytes() {
    return allocatedBytes;
  }

  void runCounted(Runnable task) {
    boolean wasCounting = setCounting(true);
    task.run();
    setCounting(wasCounting);
  }

  /** Returns a messenger whose handlers are counted, and whose own work is not. */
  @SuppressWarnings("unchecked")
  Messenger wrapMessenger(Messenger messenger) {
    return createProxy(
        Messenger.class,
        (_, method, arguments) -> {
          boolean wasCounting = setCounting(false);
          if (method.getName().equals("register")) {
            var handler = (BiConsumer<Object, Object>) arguments[1];
            arguments[1] =
                (BiConsumer<Object, Object>)
                    (sender, message) -> {
                      frameCount++;
                      runCounted(() -> handler.accept(sender, message));
                    };
          }
          Object result = method.invoke(messenger, arguments);
          setCounting(wasCounting);
          return result;
        });
  }

  /** Returns a state machine whose handling of commits is counted. */
  ShardStateMachine wrapStateMachine(ShardStateMachine machine) {
    return createProxy(
        ShardStateMachine.class,
        (_, method, arguments) -> {
          if (!method.getName().equals("onCommit")) {
            return method.invoke(machine, arguments);
          }
          runCounted(() -> machine.onCommit((Long) arguments[0]));
          return null;
        });
  }

  /** Returns a loop whose tasks are counted, but not its timers. */
  EventLoop wrapLoop(EventLoop loop) {
    return new EventLoop() {
      @Override
      public long getMonotonicNanos() {
        return loop.getMonotonicNanos();
      }

      @Override
      public ClusterClock getClock() {
        return loop.getClock();
      }

      @Override
      public RandomGenerator getRandom() {
        return loop.getRandom();
      }

      @Override
      public void execute(Runnable task) {
        boolean wasCounting = setCounting(false);
        loop.execute(() -> runCounted(task));
        setCounting(wasCounting);
      }

      @Override
      public WorkBudget getWorkBudget() {
        return loop.getWorkBudget();
      }

      @Override
      public void executeInNextCycle(Runnable task) {
        loop.executeInNextCycle(task);
      }

      @Override
      public Cancellable schedule(Duration delay, Runnable task) {
        return loop.schedule(delay, task);
      }
    };
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  /** Returns the previous setting. */
  private boolean setCounting(boolean shouldCount) {
    long totalBytes = threads.getCurrentThreadAllocatedBytes();
    allocatedBytes += isCounting ? totalBytes - startBytes : 0;
    startBytes = totalBytes;
    boolean wasCounting = isCounting;
    isCounting = shouldCount;
    return wasCounting;
  }
}
