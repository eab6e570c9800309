package io.onelog.session.server.routing;

import io.onelog.core.loop.BudgetedJob;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.VoterSet;
import io.onelog.session.server.protocol.ReadIntent;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * Repeats each {@link ReadIntent} of this loop's session shards until a majority of voters has it.
 */
final class ReadIntents {
  private record Key(int sessionShardIndex, int streamId) {}

  private record Pending(
      ReadIntent intent, Map<Integer, Long> voterSetVersionsByNodeId, List<Runnable> callbacks) {}

  private final EventLoop loop;
  private final Messenger messenger;
  private final MetadataView metadataView;
  private final Map<Key, Pending> pendingIntents = new LinkedHashMap<>();
  private final Queue<Runnable> dueCallbacks = new ArrayDeque<>();
  private final BudgetedJob callbackJob;

  ReadIntents(EventLoop loop, Messenger messenger, MetadataView metadataView) {
    this.loop = loop;
    this.messenger = messenger;
    this.metadataView = metadataView;
    callbackJob = new BudgetedJob(loop, this::runNextCallback);
    messenger.register(ReadIntent.Reply.class, this::handleReply);
  }

  /** See {@link Router#registerReadIntent}. */
  void registerIntent(int sessionShardIndex, int streamId, Runnable callback) {
    Key key = new Key(sessionShardIndex, streamId);
    Pending pending = pendingIntents.get(key);
    if (pending == null) {
      ReadIntent intent = new ReadIntent(loop.getRandom().nextLong(), sessionShardIndex, streamId);
      pending = new Pending(intent, new HashMap<>(), new ArrayList<>());
      pendingIntents.put(key, pending);
      sendIntent(pending);
    }
    pending.callbacks().add(callback);
  }

  /** Completes the intents of a session shard whose leadership has ended. */
  void cancelIntents(int sessionShardIndex) {
    List.copyOf(pendingIntents.keySet()).stream()
        .filter(key -> key.sessionShardIndex() == sessionShardIndex)
        .forEach(this::completeIntent);
  }

  void onTick() {
    pendingIntents.values().forEach(this::sendIntent);
  }

  private void sendIntent(Pending pending) {
    // The other storage nodes need it to refuse expired commands.
    Stream.concat(
            getVoters().getNodeIds().stream(),
            metadataView.getMetadata().getNodes().stream()
                .filter(node -> node.hasRole(NodeRole.STORAGE))
                .map(NodeInfo::id))
        .distinct()
        .forEach(id -> messenger.send(Endpoint.ofNode(id), pending.intent()));
  }

  private void handleReply(Endpoint sender, ReadIntent.Reply reply) {
    Key key = new Key(reply.intent().sessionShardIndex(), reply.intent().streamId());
    Pending pending = pendingIntents.get(key);
    if (pending == null || !pending.intent().equals(reply.intent())) {
      return;
    }
    Map<Integer, Long> versions = pending.voterSetVersionsByNodeId();
    versions.put(sender.nodeId(), reply.voterSetVersion());
    VoterSet voters = getVoters();
    if (voters.isQuorum(id -> versions.getOrDefault(id, -1L) == voters.version())) {
      completeIntent(key);
    }
  }

  private void completeIntent(Key key) {
    dueCallbacks.addAll(Objects.requireNonNull(pendingIntents.remove(key)).callbacks());
    callbackJob.scheduleSteps();
  }

  private boolean runNextCallback() {
    Runnable callback = dueCallbacks.poll();
    if (callback != null) {
      callback.run();
    }
    return callback != null;
  }

  private VoterSet getVoters() {
    return metadataView.getMetadata().getMembership().voters();
  }
}
