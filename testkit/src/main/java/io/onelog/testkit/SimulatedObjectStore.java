package io.onelog.testkit;

import io.onelog.core.object.ObjectStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An object store in memory, with the faults of a real one. It outlives every process. */
public final class SimulatedObjectStore implements ObjectStore {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** What can happen to one request. */
  public enum Fault {
    /** The request fails without effect. */
    REFUSED,
    /** The request takes effect, and its response is lost. */
    LOST_RESPONSE,
    /** The request times out, and takes effect up to ten timeouts later. */
    LATE_EFFECT,
    /** A put succeeds, and stores nothing. */
    LOST_WRITE,
    /** A put succeeds, and stores one wrong byte. */
    CORRUPT_WRITE,
    /** A get returns one wrong byte. */
    CORRUPT_READ
  }

  @FunctionalInterface
  private interface Operation<T> {
    T run() throws IOException;
  }

  private record ListingDelay(String prefix, Duration requestDelay, Duration responseDelay) {}

  private final Simulator simulator;
  private final SplittableRandom random;
  private final NavigableMap<String, byte[]> objects = new TreeMap<>();
  private final Map<Fault, Double> probabilities = new EnumMap<>(Fault.class);
  private final Set<String> corruptKeys = new HashSet<>();
  private Duration maxLatency = Duration.ofMillis(20);
  private Consumer<String> deletionListener = _ -> {};
  private Consumer<String> downloadListener = _ -> {};
  private long requestCount;
  private boolean isFull;
  private @Nullable String unreadablePrefix;
  private @Nullable ListingDelay listingDelay;

  public SimulatedObjectStore(Simulator simulator) {
    this.simulator = simulator;
    this.random = simulator.getRandom().split();
  }

  /** Returns the stored objects, which a test may change. */
  public NavigableMap<String, byte[]> getObjects() {
    return objects;
  }

  /** Returns false if {@link Fault#CORRUPT_WRITE} has ever struck {@code key}. */
  public boolean isIntact(String key) {
    return !corruptKeys.contains(key);
  }

  public long getRequestCount() {
    return requestCount;
  }

  /** A {@code probability} of 1 for {@link Fault#REFUSED} is an outage. */
  public void setFaultProbability(Fault fault, double probability) {
    probabilities.put(fault, probability);
  }

  public void clearFaults() {
    isFull = false;
    unreadablePrefix = null;
    probabilities.clear();
  }

  /** Sets the bound of the random delay of each request, and of each response. */
  public void setMaxLatency(Duration maxLatency) {
    this.maxLatency = maxLatency;
  }

  /** {@code listener} gets the key of each existing object just before it is deleted. */
  public void setDeletionListener(Consumer<String> listener) {
    deletionListener = listener;
  }

  /** Gives {@code listener} the key of each download. */
  public void setDownloadListener(Consumer<String> listener) {
    downloadListener = listener;
  }

  /** Fails the downloads of the keys under {@code prefix} until {@link #clearFaults}. */
  public void refuseDownloads(String prefix) {
    unreadablePrefix = prefix;
  }

  /** Fails every {@link #putObject} until {@link #clearFaults}, as a full store does. */
  public void refuseUploads() {
    isFull = true;
  }

  /** Delays the next listing of a whole page of exactly {@code prefix}, and then its response. */
  public void delayNextListing(String prefix, Duration requestDelay, Duration responseDelay) {
    listingDelay = new ListingDelay(prefix, requestDelay, responseDelay);
  }

  @Override
  public void putObject(
      String key,
      List<byte[]> parts,
      Executor executor,
      Runnable onSuccess,
      Consumer<IOException> onFailure) {
    ByteArrayOutputStream contents = new ByteArrayOutputStream();
    parts.forEach(contents::writeBytes);
    submit(
        () -> {
          if (isFull) {
            throw new IOException("the store is full");
          }
          byte[] stored = corruptIfDrawn(contents.toByteArray(), Fault.CORRUPT_WRITE);
          if (!Arrays.equals(stored, contents.toByteArray())) {
            corruptKeys.add(key);
          }
          if (!drawFault(Fault.LOST_WRITE)) {
            objects.put(key, stored);
          }
          return key;
        },
        executor,
        _ -> onSuccess.run(),
        onFailure);
  }

  @Override
  public void putObjectIfAbsent(
      String key,
      byte[] contents,
      Executor executor,
      Runnable onSuccess,
      Consumer<IOException> onFailure) {
    submit(
        () -> {
          if (objects.putIfAbsent(key, contents.clone()) != null) {
            throw new FileAlreadyExistsException(key);
          }
          return key;
        },
        executor,
        _ -> onSuccess.run(),
        onFailure);
  }

  @Override
  public void getObject(
      String key,
      long position,
      int length,
      Executor executor,
      Consumer<byte[]> onSuccess,
      Consumer<IOException> onFailure) {
    submit(
        () -> {
          downloadListener.accept(key);
          if (unreadablePrefix != null && key.startsWith(unreadablePrefix)) {
            throw new IOException("injected refusal of key=" + key);
          }
          byte[] contents = objects.get(key);
          if (contents == null) {
            throw new NoSuchFileException(key);
          }
          int start = (int) Math.min(position, contents.length);
          int end =
              length == TO_END
                  ? contents.length
                  : (int) Math.min(contents.length, position + length);
          return corruptIfDrawn(Arrays.copyOfRange(contents, start, end), Fault.CORRUPT_READ);
        },
        executor,
        onSuccess,
        onFailure);
  }

  @Override
  public void listKeys(
      String prefix,
      String afterKey,
      int maxKeyCount,
      Executor executor,
      Consumer<List<String>> onSuccess,
      Consumer<IOException> onFailure) {
    ListingDelay delay = listingDelay;
    if (delay != null && delay.prefix().equals(prefix) && maxKeyCount == MAX_KEY_COUNT) {
      listingDelay = null;
      Executor delayed =
          task -> simulator.schedule(delay.responseDelay(), () -> executor.execute(task));
      simulator.schedule(
          delay.requestDelay(),
          () -> listKeys(prefix, afterKey, maxKeyCount, delayed, onSuccess, onFailure));
      return;
    }
    submit(
        () ->
            objects.tailMap(prefix).keySet().stream()
                .takeWhile(key -> key.startsWith(prefix))
                .filter(key -> key.compareTo(afterKey) > 0)
                .limit(maxKeyCount)
                .toList(),
        executor,
        onSuccess,
        onFailure);
  }

  @Override
  public void deleteObjects(
      List<String> keys, Executor executor, Runnable onSuccess, Consumer<IOException> onFailure) {
    submit(
        () -> {
          keys.stream().filter(objects::containsKey).forEach(deletionListener);
          keys.forEach(objects::remove);
          return keys;
        },
        executor,
        _ -> onSuccess.run(),
        onFailure);
  }

  private <T> void submit(
      Operation<T> operation,
      Executor executor,
      Consumer<T> onSuccess,
      Consumer<IOException> onFailure) {
    requestCount++;
    Runnable timeout = () -> onFailure.accept(new IOException("the simulated request timed out"));
    if (drawFault(Fault.REFUSED)) {
      respond(executor, () -> onFailure.accept(new IOException("the simulated store is down")));
      return;
    }
    boolean isLate = drawFault(Fault.LATE_EFFECT);
    boolean timesOut = isLate || drawFault(Fault.LOST_RESPONSE);
    if (timesOut) {
      simulator.schedule(TIMEOUT, () -> executor.execute(timeout));
    }
    simulator.schedule(
        drawDelay(isLate ? TIMEOUT.multipliedBy(10) : maxLatency),
        () -> {
          Runnable response = runOperation(operation, onSuccess, onFailure);
          if (!timesOut) {
            respond(executor, response);
          }
        });
  }

  private static <T> Runnable runOperation(
      Operation<T> operation, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    try {
      T result = operation.run();
      return () -> onSuccess.accept(result);
    } catch (IOException e) {
      return () -> onFailure.accept(e);
    }
  }

  private void respond(Executor executor, Runnable response) {
    simulator.schedule(drawDelay(maxLatency), () -> executor.execute(response));
  }

  private Duration drawDelay(Duration bound) {
    return Duration.ofNanos(random.nextLong(bound.toNanos() + 1));
  }

  private boolean drawFault(Fault fault) {
    return random.nextDouble() < probabilities.getOrDefault(fault, 0.0);
  }

  /** Each fault has its own bit, so that a corrupt read never restores a corrupt write. */
  private byte[] corruptIfDrawn(byte[] bytes, Fault fault) {
    if (bytes.length > 0 && drawFault(fault)) {
      bytes[random.nextInt(bytes.length)] ^= (byte) (fault == Fault.CORRUPT_WRITE ? 1 : 2);
    }
    return bytes;
  }
}
