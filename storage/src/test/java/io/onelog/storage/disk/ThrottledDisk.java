package io.onelog.storage.disk;

import io.onelog.core.disk.DiskFile;
import io.onelog.core.disk.FileSystem;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Delays writes as a network volume does: 3,000 operations/s, 250 MB/s and 1 ms of latency. Syncs
 * get no further delay.
 */
final class ThrottledDisk {
  private static final long NANOS_PER_OPERATION = 333_333;
  private static final long NANOS_PER_BYTE = 4;
  private static final long LATENCY_NANOS = 1_000_000;

  private final AtomicLong busyUntilNanos = new AtomicLong(System.nanoTime());

  FileSystem wrapFileSystem(FileSystem fileSystem) {
    return createProxy(FileSystem.class, fileSystem);
  }

  private <T> T createProxy(Class<T> type, T target) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              if (method.getName().equals("write")) {
                delayWrite(((ByteBuffer) arguments[0]).remaining());
              }
              try {
                Object result = method.invoke(target, arguments);
                boolean isDirectFile = method.getName().equals("open") && (boolean) arguments[1];
                return isDirectFile ? createProxy(DiskFile.class, (DiskFile) result) : result;
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }

  private void delayWrite(int byteCount) {
    long serviceNanos = Math.max(NANOS_PER_OPERATION, byteCount * NANOS_PER_BYTE);
    long nowNanos = System.nanoTime();
    long endNanos =
        busyUntilNanos.updateAndGet(busy -> Math.max(busy, nowNanos) + serviceNanos)
            + LATENCY_NANOS;
    while (System.nanoTime() < endNanos) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
  }
}
