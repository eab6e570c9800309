package io.onelog.metadata.client;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.DiskStatus;
import io.onelog.metadata.GroupDirectory;
import io.onelog.metadata.LogEnd;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.MutableMetadataView;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The {@link MetadataClient} of a loop other than the main loop. Images and results reach it
 * through that loop's one task queue, in the order in which the {@link ControllerClient} produced
 * them, so a result never precedes the images that it implies.
 */
final class LoopMetadataClient implements MetadataClient {
  /**
   * What the main loop knew at one moment.
   *
   * @param reachableUntilNanos when the images become stale unless another state follows
   */
  record State(
      ClusterMetadata metadata, GroupDirectory groups, long version, long reachableUntilNanos) {}

  private final MetadataClient mainClient;
  private final EventLoop mainLoop;
  private final EventLoop loop;
  private final int nodeId;
  private final MutableMetadataView view = new MutableMetadataView();
  private final List<Consumer<GroupDirectory>> groupListeners = new ArrayList<>();
  private State state;
  private volatile State latestState;

  LoopMetadataClient(MetadataClient mainClient, EventLoop mainLoop, EventLoop loop, State state) {
    this.mainClient = mainClient;
    this.mainLoop = mainLoop;
    this.loop = loop;
    this.nodeId = mainClient.getNodeId();
    this.state = state;
    this.latestState = state;
    view.publish(state.metadata());
  }

  /** Called on the main loop. A loop that is behind skips to the latest state. */
  void sendState(State newState) {
    latestState = newState;
    loop.execute(() -> applyState(latestState));
  }

  private void applyState(State newState) {
    State previous = state;
    state = newState;
    if (!newState.metadata().equals(previous.metadata())) {
      view.publish(newState.metadata());
    }
    if (!newState.groups().equals(previous.groups())) {
      List.copyOf(groupListeners).forEach(listener -> listener.accept(newState.groups()));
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
    return nodeId;
  }

  @Override
  public long getIncarnation() {
    return getMetadata().getIncarnation(nodeId);
  }

  @Override
  public boolean isControllerReachable() {
    return loop.getMonotonicNanos() < state.reachableUntilNanos();
  }

  @Override
  public boolean isUpToDate(long version) {
    return mainClient.isUpToDate(version);
  }

  @Override
  public long getReceivedVersion() {
    return state.version();
  }

  @Override
  public GroupDirectory getGroups() {
    return state.groups();
  }

  @Override
  public void addGroupListener(Consumer<GroupDirectory> listener) {
    groupListeners.add(listener);
  }

  @Override
  public void submit(Command command, Consumer<CommandResult> callback) {
    // The controller fences a coordinator by the version of the main loop's image.
    checkInvariant(
        !(command instanceof Command.CommitOffsets), "only the main loop may commit offsets");
    mainLoop.execute(
        () -> mainClient.submit(command, result -> loop.execute(() -> callback.accept(result))));
  }

  @Override
  public void reportLogEnds(List<LogEnd> logEnds) {
    List<LogEnd> copy = List.copyOf(logEnds);
    mainLoop.execute(() -> mainClient.reportLogEnds(copy));
  }

  @Override
  public void renewIncarnation() {
    mainLoop.execute(mainClient::renewIncarnation);
  }

  @Override
  public DiskStatus getDiskStatus() {
    throw new UnsupportedOperationException("only the main loop knows the status of the disks");
  }

  @Override
  public void stopWaitingFor(List<Integer> nodeIds) {
    List<Integer> copy = List.copyOf(nodeIds);
    mainLoop.execute(() -> mainClient.stopWaitingFor(copy));
  }

  @Override
  public void reportDivergence(String reason) {
    mainLoop.execute(() -> mainClient.reportDivergence(reason));
  }
}
