package io.onelog.systemtests.cluster;

import io.onelog.core.object.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Waits for the requests of an {@link ObjectStore}. A failure is the cause of the exception. */
public record BlockingObjectStore(ObjectStore store) {
  public void putObject(String key, byte[]... parts) {
    awaitResult(
        (onSuccess, onFailure) ->
            store.putObject(
                key, List.of(parts), Runnable::run, () -> onSuccess.accept(key), onFailure));
  }

  public void putObjectIfAbsent(String key, byte[] contents) {
    awaitResult(
        (onSuccess, onFailure) ->
            store.putObjectIfAbsent(
                key, contents, Runnable::run, () -> onSuccess.accept(key), onFailure));
  }

  public byte[] getObject(String key, long position, int length) {
    return awaitResult(
        (onSuccess, onFailure) ->
            store.getObject(key, position, length, Runnable::run, onSuccess, onFailure));
  }

  public List<String> listKeys(String prefix, String afterKey, int maxKeyCount) {
    return awaitResult(
        (onSuccess, onFailure) ->
            store.listKeys(prefix, afterKey, maxKeyCount, Runnable::run, onSuccess, onFailure));
  }

  public List<String> listKeys(String prefix) {
    return listKeys(prefix, "", ObjectStore.MAX_KEY_COUNT);
  }

  public void deleteObjects(String... keys) {
    awaitResult(
        (onSuccess, onFailure) ->
            store.deleteObjects(
                List.of(keys), Runnable::run, () -> onSuccess.accept(keys), onFailure));
  }

  private static <T> T awaitResult(BiConsumer<Consumer<T>, Consumer<IOException>> request) {
    CompletableFuture<T> result = new CompletableFuture<>();
    request.accept(result::complete, result::completeExceptionally);
    return result.join();
  }
}
