package io.onelog.metadata;

import io.onelog.core.loop.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** A view whose owner supplies the images. */
public final class MutableMetadataView implements MetadataView {
  private final List<Consumer<ClusterMetadata>> listeners = new ArrayList<>();
  private final LongPredicate isUpToDate;
  private ClusterMetadata metadata = ClusterMetadata.EMPTY;

  /** Creates a view whose images always count as up to date. */
  public MutableMetadataView() {
    this(_ -> true);
  }

  /** {@code isUpToDate} must be thread-safe. */
  public MutableMetadataView(LongPredicate isUpToDate) {
    this.isUpToDate = isUpToDate;
  }

  /**
   * Returns a view of {@code source} that is confined to {@code loop}. Call it on the loop of
   * {@code source}.
   */
  public static MetadataView follow(MetadataView source, EventLoop loop) {
    MutableMetadataView view = new MutableMetadataView(source::isUpToDate);
    view.publish(source.getMetadata());
    source.addListener(image -> loop.execute(() -> view.publish(image)));
    return view;
  }

  @Override
  public ClusterMetadata getMetadata() {
    return metadata;
  }

  @Override
  public void addListener(Consumer<ClusterMetadata> listener) {
    listeners.add(listener);
  }

  @Override
  public boolean isUpToDate(long version) {
    return isUpToDate.test(version);
  }

  /** Replaces the image and calls the listeners. */
  public void publish(ClusterMetadata newMetadata) {
    metadata = newMetadata;
    for (Consumer<ClusterMetadata> listener : List.copyOf(listeners)) {
      listener.accept(newMetadata);
    }
  }
}
