package io.onelog.core.loop;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** Calls from one loop to components on other loops. */
public final class LoopCalls {
  private LoopCalls() {}

  /**
   * Runs {@code operation} for each of {@code targets} on that target's loop. Each run must pass
   * one result, at once or later, to its callback. {@code onResults} then gets them on {@code
   * callerLoop}, in the order of {@code targets}, or inside this call if there is no target.
   */
  public static <T, R> void collectResults(
      EventLoop callerLoop,
      List<T> targets,
      Function<T, EventLoop> getLoop,
      BiConsumer<T, Consumer<R>> operation,
      Consumer<List<R>> onResults) {
    int targetCount = targets.size();
    Map<Integer, R> results = new TreeMap<>();
    Runnable completeIfDone =
        () -> {
          if (results.size() == targetCount) {
            onResults.accept(List.copyOf(results.values()));
          }
        };
    completeIfDone.run();
    for (int index = 0; index < targetCount; index++) {
      T target = targets.get(index);
      int resultIndex = index;
      Consumer<R> callback =
          result ->
              callerLoop.execute(
                  () -> {
                    results.put(resultIndex, result);
                    completeIfDone.run();
                  });
      getLoop.apply(target).execute(() -> operation.accept(target, callback));
    }
  }

  /** As {@link #collectResults}, for an {@code operation} without a result. */
  public static <T> void awaitAll(
      EventLoop callerLoop,
      List<T> targets,
      Function<T, EventLoop> getLoop,
      BiConsumer<T, Runnable> operation,
      Runnable onDone) {
    LoopCalls.<T, T>collectResults(
        callerLoop,
        targets,
        getLoop,
        (target, callback) -> operation.accept(target, () -> callback.accept(target)),
        _ -> onDone.run());
  }
}
