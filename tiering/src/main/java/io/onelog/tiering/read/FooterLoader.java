package io.onelog.tiering.read;

import io.onelog.core.codec.DecodeException;
import io.onelog.replication.remote.RemoteRange;
import io.onelog.tiering.format.ObjectFooter;
import io.onelog.tiering.layout.ShardDirectory;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Loads, verifies and caches the footers of objects. */
final class FooterLoader {
  /** A decoded footer's size per encoded byte. */
  private static final int MEMORY_FACTOR = 4;

  private final RequestQueue requests;
  private final SectionCache cache;
  private final Map<String, Footer> footersByKey = new HashMap<>();

  FooterLoader(RequestQueue requests, SectionCache cache) {
    this.requests = requests;
    this.cache = cache;
  }

  /** Opens the object of {@code range}. A callback may run during the call. */
  void openObject(
      ShardDirectory directory,
      RemoteRange range,
      Consumer<OpenObject> onOpened,
      Consumer<IOException> onFailure) {
    String key = directory.getKey(range);
    Footer footer = footersByKey.computeIfAbsent(key, _ -> new Footer(key, directory, range));
    OpenObject object = footer.object;
    if (object != null) {
      cache.useItem(footer);
      onOpened.accept(object);
    } else {
      footer.waiters.addWaiter(onOpened, onFailure);
    }
  }

  private final class Footer implements SectionCache.Item {
    private final String key;
    private final ShardDirectory directory;
    private final RemoteRange range;
    private final Waiters<OpenObject> waiters = new Waiters<>();
    private @Nullable OpenObject object;

    Footer(String key, ShardDirectory directory, RemoteRange range) {
      this.key = key;
      this.directory = directory;
      this.range = range;
      requests.getObject(
          key,
          range.objectBytes() - range.footerBytes(),
          range.footerBytes(),
          this::completeLoad,
          this::failLoad);
    }

    @Override
    public int getSizeBytes() {
      return MEMORY_FACTOR * range.footerBytes();
    }

    @Override
    public void evict() {
      footersByKey.remove(key);
    }

    private void completeLoad(byte[] bytes) {
      ObjectFooter footer;
      try {
        footer = ObjectFooter.decode(bytes);
      } catch (DecodeException e) {
        failLoad(new IOException("key=" + key + ": " + e.getMessage(), e));
        return;
      }
      if (!footer.directory().equals(directory) || !footer.entries().equals(range.entries())) {
        failLoad(new IOException("key=" + key + " holds other entries: " + footer.entries()));
        return;
      }
      OpenObject opened = new OpenObject(key, footer);
      object = opened;
      cache.useItem(this);
      waiters.completeAll(opened);
    }

    private void failLoad(IOException failure) {
      evict();
      waiters.failAll(failure);
    }
  }
}
