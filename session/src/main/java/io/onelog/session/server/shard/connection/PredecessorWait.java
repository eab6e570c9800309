package io.onelog.session.server.shard.connection;

import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.session.protocol.SessionEvent;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One connection's wait for its {@link Predecessors}. Its publishes wait for all drains. They and
 * CONNACK wait for due wills until {@link #WILL_TIMEOUT}, after which only the wills' shards stay
 * held. CONNACK does not wait for a drain, which depends on another gateway.
 */
final class PredecessorWait implements Predecessors.Successor {
  private static final Duration WILL_TIMEOUT = Duration.ofMillis(300);

  /** With more, CONNACK waits for all of them, which bounds the due wills of a reconnect loop. */
  private static final int MAX_PREDECESSORS_AT_CONNACK = 8;

  /** Sends the answer to a Connect. */
  @FunctionalInterface
  interface Answer {
    void sendConnected(boolean arePublishesHeld);
  }

  private final GatewayChannel channel;
  private final long connectionId;
  private final long connectionEpoch;
  private final EventLoop loop;

  /** Null once the gateway has the answer. */
  private @Nullable Answer answer;

  private int maxPredecessorsAtAnswer;
  private Predecessors.Remaining remaining = Predecessors.Remaining.NONE;
  private @Nullable Cancellable willTimer;
  private boolean hasWillTimedOut;

  PredecessorWait(EventLoop loop, GatewayChannel channel, long connectionId, long connectionEpoch) {
    this.loop = loop;
    this.channel = channel;
    this.connectionId = connectionId;
    this.connectionEpoch = connectionEpoch;
  }

  /** Makes {@code pendingAnswer} part of the wait. */
  PredecessorWait withAnswer(Answer pendingAnswer, boolean hasWill) {
    answer = pendingAnswer;
    maxPredecessorsAtAnswer = hasWill ? MAX_PREDECESSORS_AT_CONNACK : Integer.MAX_VALUE;
    return this;
  }

  @Override
  public long getConnectionEpoch() {
    return connectionEpoch;
  }

  @Override
  public boolean handleProgress(Predecessors.Remaining latest) {
    remaining = latest;
    boolean isComplete = remaining.connectionCount() == 0;
    if (remaining.connectionCount() > maxPredecessorsAtAnswer) {
      maxPredecessorsAtAnswer = 0;
    }
    if (answer != null
        && (isComplete || remaining.hasDrain() || hasWillTimedOut)
        && remaining.connectionCount() <= maxPredecessorsAtAnswer) {
      Answer dueAnswer = answer;
      answer = null;
      // The answer starts deliveries, which can end connections and so change the predecessors.
      loop.execute(() -> dueAnswer.sendConnected(!isComplete));
    }
    if (answer == null && (isComplete || (hasWillTimedOut && !remaining.hasDrain()))) {
      SessionEvent resume = new SessionEvent.ResumePublishes(connectionId, remaining.willTopics());
      loop.execute(() -> channel.sendEvent(resume));
    }
    if (willTimer == null && !remaining.hasDrain() && !remaining.willTopics().isEmpty()) {
      willTimer = loop.schedule(WILL_TIMEOUT, this::onWillTimeout);
    } else if (willTimer != null && isComplete) {
      willTimer.cancel();
    }
    return isComplete || !channel.isOpen();
  }

  private void onWillTimeout() {
    hasWillTimedOut = true;
    handleProgress(remaining);
  }
}
