package io.onelog.server;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.MutableMetadataView;
import java.util.ArrayList;
import java.util.List;

/**
 * The main loop's counterpart of {@link io.onelog.replication.ReadableReplicas#getReadableView}.
 * Before the node has registered, it shows a saved image only once every shard loop serves reads by
 * it.
 */
final class ReadableView {
  private final EventLoop mainLoop;
  private final MetadataClient metadata;
  private final MutableMetadataView view;
  private final List<ClusterMetadata> imagesByLoop = new ArrayList<>();

  ReadableView(EventLoop mainLoop, MetadataClient metadata) {
    this.mainLoop = mainLoop;
    this.metadata = metadata;
    view = new MutableMetadataView(metadata::isUpToDate);
    metadata.addListener(view::publish);
  }

  MetadataView getView() {
    return view;
  }

  /** Call it while the node is assembled. */
  void addLoopView(MetadataView loopView) {
    int loopIndex = imagesByLoop.size();
    imagesByLoop.add(loopView.getMetadata());
    loopView.addListener(image -> mainLoop.execute(() -> onLoopImage(loopIndex, image)));
  }

  private void onLoopImage(int loopIndex, ClusterMetadata image) {
    imagesByLoop.set(loopIndex, image);
    boolean isWithdrawal = image.equals(ClusterMetadata.EMPTY);
    if (metadata.getIncarnation() == 0
        && (isWithdrawal || imagesByLoop.stream().allMatch(image::equals))) {
      view.publish(image);
    }
  }
}
