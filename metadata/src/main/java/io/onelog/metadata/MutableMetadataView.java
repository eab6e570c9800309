package io.onelog.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A view whose owner supplies the images. To extend a view to another loop, add a listener to the
 * source that runs {@link #publish} on that loop.
 */
public final class MutableMetadataView implements MetadataView {
  private final List<Consumer<ClusterMetadata>> listeners = new ArrayList<>();
  private ClusterMetadata metadata = ClusterMetadata.EMPTY;

  @Override
  public ClusterMetadata getMetadata() {
    return metadata;
  }

  @Override
  public void addListener(Consumer<ClusterMetadata> listener) {
    listeners.add(listener);
  }

  /** Replaces the image and calls the listeners. */
  public void publish(ClusterMetadata newMetadata) {
    metadata = newMetadata;
    for (Consumer<ClusterMetadata> listener : List.copyOf(listeners)) {
      listener.accept(newMetadata);
    }
  }
}
