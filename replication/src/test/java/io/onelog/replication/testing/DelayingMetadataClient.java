package io.onelog.replication.testing;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.DiskStatus;
import io.onelog.metadata.GroupDirectory;
import io.onelog.metadata.LogEnd;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.MutableMetadataView;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Holds back a node's images and command results, as a slow connection from the controller does.
 */
final class DelayingMetadataClient implements MetadataClient {
  private final MetadataClient client;
  private final MutableMetadataView view = new MutableMetadataView();
  private final Queue<Runnable> delayedEvents = new ArrayDeque<>();

  private boolean isDelaying;

  DelayingMetadataClient(MetadataClient client) {
    this.client = client;
    client.addListener(image -> deliverEvent(() -> view.publish(image)));
  }

  void startDelay() {
    isDelaying = true;
  }

  /** Delivers what was held back, in order. */
  void endDelay() {
    isDelaying = false;
    while (!delayedEvents.isEmpty()) {
      delayedEvents.remove().run();
    }
  }

  @Override
  public ClusterMetadata getMetadata() {
    return view.getMetadata();
  }

  @Override
  public void addListener(Consumer<ClusterMetadata> listener) {
    view.addListener(listener);
  }

  @Override
  public int getNodeId() {
    return client.getNodeId();
  }

  @Override
  public long getIncarnation() {
    return getMetadata().getIncarnation(getNodeId());
  }

  @Override
  public boolean isUpToDate(long version) {
    return client.isUpToDate(version);
  }

  @Override
  public boolean isControllerReachable() {
    return client.isControllerReachable();
  }

  @Override
  public long getReceivedVersion() {
    return client.getReceivedVersion();
  }

  @Override
  public GroupDirectory getGroups() {
    return client.getGroups();
  }

  @Override
  public void addGroupListener(Consumer<GroupDirectory> listener) {
    client.addGroupListener(listener);
  }

  @Override
  public void submit(Command command, Consumer<CommandResult> callback) {
    client.submit(command, result -> deliverEvent(() -> callback.accept(result)));
  }

  @Override
  public void reportLogEnds(List<LogEnd> logEnds) {
    client.reportLogEnds(logEnds);
  }

  @Override
  public void renewIncarnation() {
    client.renewIncarnation();
  }

  private void deliverEvent(Runnable event) {
    if (isDelaying) {
      delayedEvents.add(event);
    } else {
      event.run();
    }
  }

  @Override
  public DiskStatus getDiskStatus() {
    return client.getDiskStatus();
  }

  @Override
  public void stopWaitingFor(List<Integer> nodeIds) {
    client.stopWaitingFor(nodeIds);
  }

  @Override
  public void reportDivergence(String reason) {
    client.reportDivergence(reason);
  }
}
