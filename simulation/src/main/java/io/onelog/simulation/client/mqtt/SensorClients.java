package io.onelog.simulation.client.mqtt;

import static java.util.Objects.requireNonNull;

import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.client.Workload;
import io.onelog.simulation.client.kafka.KeyOrderConsumer;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.history.SensorEvent;
import io.onelog.simulation.history.SensorHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Devices that publish rising sequences under their own keys, and subscribers that check them.
 *
 * <ul>
 *   <li>A persistent subscriber gets each key's sequences in order and without a gap, and each will
 *       at most once.
 *   <li>A viewer, in each new session, gets each retained sequence from no earlier than the one
 *       acknowledged when it connected, and only once.
 * </ul>
 */
public final class SensorClients {
  public static final String TEMPLATE = "sensors/{key}/#";

  public static final String GROUP_ID = "key-order";

  private static final Duration BURST_DURATION = Duration.ofMillis(100);
  private static final int MAX_BURST_SIZE = 16;
  private static final Duration MAX_OFFLINE_DURATION = Duration.ofSeconds(6);
  private static final String WILL_LEVEL = "will";

  private final Workload workload;
  private final SensorHistory history;
  private final List<Client> publishers = new ArrayList<>();
  private final List<PipelinedPublisher> pipelinedPublishers = new ArrayList<>();
  private final List<Subscriber> subscribers = new ArrayList<>();
  private final List<Viewer> viewers = new ArrayList<>();
  private final List<Reporter> reporters = new ArrayList<>();
  private @Nullable KeyOrderConsumer consumer;
  private boolean hasHadUnorderedReplay;
  private boolean isPublishing;
  private int lostConnectionCount;

  public SensorClients(Workload workload, SensorHistory history) {
    this.workload = workload;
    this.history = history;
  }

  /**
   * Returns the publishers and subscribers as they return to a restored cluster. A subscriber still
   * holds its {@code heldPacketIds}.
   */
  public SensorClients createSuccessor(
      Workload restoredWorkload,
      SensorHistory restoredHistory,
      Map<String, Set<Integer>> heldPacketIds) {
    SensorClients successor = new SensorClients(restoredWorkload, restoredHistory);
    successor.addPublishers(reporters.size(), false);
    for (Subscriber subscriber : subscribers) {
      successor.addSubscriber(subscriber.keyLevel);
      successor
          .subscribers
          .getLast()
          .getUnreleasedIds()
          .addAll(requireNonNull(heldPacketIds.get(subscriber.context.name())));
      successor.subscribers.getLast().isResubscribing = true;
    }
    return successor;
  }

  /** Adds devices of each kind. They connect at once, and publish after {@link #setPublishing}. */
  public void addPublishers(int countPerKind, boolean usesWills) {
    for (int index = 0; index < countPerKind; index++) {
      addPipelinedPublisher(SensorHistory.QOS_1_PREFIX + index, 1);
      addPipelinedPublisher("once" + index, 2);
      boolean isRare = index % 2 == 1;
      reporters.add(
          workload.addClient(
              SensorHistory.RETAINING_PREFIX + index,
              context -> new Reporter(context, usesWills, isRare)));
      publishers.add(reporters.getLast());
    }
  }

  /** Subscribers of one filter share a queue while several are offline. */
  public void addSubscriber(String keyLevel) {
    subscribers.add(
        workload.addClient(
            "subscriber" + subscribers.size(), context -> new Subscriber(context, keyLevel)));
  }

  public void addViewer(String keyLevel) {
    viewers.add(
        workload.addClient("viewer" + viewers.size(), context -> new Viewer(context, keyLevel)));
  }

  /** See the constructor of {@link KeyOrderConsumer}. */
  public KeyOrderConsumer addConsumer(
      String topic, int resetPartitionCount, boolean isReplayOrdered) {
    hasHadUnorderedReplay |= !isReplayOrdered;
    consumer =
        workload.addClient(
            GROUP_ID,
            context ->
                new KeyOrderConsumer(
                    context, topic, resetPartitionCount, isReplayOrdered, history));
    return consumer;
  }

  /** Returns whether a backup may hold offsets of the group that keep no order. */
  public boolean hasHadUnorderedReplay() {
    return hasHadUnorderedReplay;
  }

  public void removeConsumer() {
    workload.removeClient(requireNonNull(consumer));
    consumer = null;
  }

  /** Has random publishers send a few sequences soon. */
  public void startBurst(RandomGenerator random) {
    for (int remaining = random.nextInt(1, MAX_BURST_SIZE); remaining > 0; remaining--) {
      Client publisher = Draws.drawElement(random, publishers);
      publisher.getContext().scheduleWithin(BURST_DURATION, publisher::generateLoad);
    }
  }

  public void reconnectReceivers() {
    listReceivers().forEach(client -> client.getContext().process().execute(client::injectFault));
  }

  public void setPublishing(boolean publishing) {
    isPublishing = publishing;
  }

  public List<Client> getPublishers() {
    return publishers;
  }

  /** Returns the packet ids of each subscriber's unfinished QoS 2 exchanges. */
  public Map<String, Set<Integer>> listHeldPacketIds() {
    Map<String, Set<Integer>> packetIds = new TreeMap<>();
    subscribers.forEach(
        each -> packetIds.put(each.context.name(), Set.copyOf(each.getUnreleasedIds())));
    return packetIds;
  }

  public List<String> listSubscriberIds() {
    return subscribers.stream().map(subscriber -> subscriber.context.name()).toList();
  }

  public List<Client> listReceivers() {
    return Stream.<Client>concat(subscribers.stream(), viewers.stream()).toList();
  }

  /** Returns how often a gateway has closed or failed a pipelining device's connection. */
  public int getLostConnectionCount() {
    return lostConnectionCount;
  }

  public SensorHistory getHistory() {
    return history;
  }

  /** Returns whether a device has published to the present stream, so that it grows by a split. */
  public boolean hasAcknowledgment() {
    return !history.listRequiredSequences().isEmpty();
  }

  /** Returns what must still happen after the publishing has ended, or null. */
  public @Nullable String findObligation() {
    List<@Nullable String> obligations = new ArrayList<>();
    obligations.add(findUnfinishedPublish());
    subscribers.forEach(subscriber -> obligations.add(subscriber.findMissingSequence()));
    viewers.forEach(viewer -> obligations.add(viewer.findMissingSequence()));
    obligations.add(consumer == null ? null : consumer.findMissingSequence());
    return obligations.stream().filter(Objects::nonNull).findFirst().orElse(null);
  }

  public @Nullable String findUnfinishedPublish() {
    return pipelinedPublishers.stream().anyMatch(PipelinedPublisher::hasUnfinishedExchange)
            || reporters.stream().anyMatch(Reporter::hasUnfinishedPublish)
        ? "a publish has no acknowledgment"
        : null;
  }

  private void addPipelinedPublisher(String key, int qos) {
    PipelinedPublisher publisher =
        workload.addClient(
            key,
            context ->
                new PipelinedPublisher(
                    context,
                    formatTopic(key, "value"),
                    qos,
                    () -> isPublishing,
                    history,
                    () -> lostConnectionCount++));
    publishers.add(publisher);
    pipelinedPublishers.add(publisher);
  }

  private static String formatTopic(String key, String lastLevel) {
    return "sensors/" + key + "/" + lastLevel;
  }

  private final class Reporter extends SessionEndpoint {
    private final boolean usesWills;

    /** Such a device publishes only once, so that only a hand-off can preserve its message. */
    private final boolean isRare;

    private int connectionNumber;

    Reporter(ClientContext context, boolean usesWills, boolean isRare) {
      super(context, true, null);
      this.usesWills = usesWills;
      this.isRare = isRare;
    }

    @Override
    @Nullable Text createWill() {
      return usesWills
          ? new Text(formatTopic(context.name(), WILL_LEVEL), "will " + ++connectionNumber, false)
          : null;
    }

    @Override
    public void generateLoad() {
      if (isPublishing
          && canPublish()
          && !(isRare && history.getSentSequence(context.name()) > 0)) {
        int sequence = history.createSequence(context.name());
        publish(new Text(formatTopic(context.name(), "value"), Integer.toString(sequence), true));
      }
    }

    @Override
    void onPublished(Text message) {
      history.recordAcknowledgment(
          context.name(), Integer.parseInt(message.payload()), context.getNowNanos());
    }
  }

  private abstract class Receiver extends SessionEndpoint {
    final Map<String, Integer> sequencesByKey = new TreeMap<>();
    final String keyLevel;

    Receiver(ClientContext context, boolean isPersistent, String keyLevel) {
      super(context, isPersistent, formatTopic(keyLevel, "#"));
      this.keyLevel = keyLevel;
    }

    /** Returns the sequences that this receiver must reach, if it subscribes to their keys. */
    abstract Map<String, Integer> listOwedSequences();

    final @Nullable String findMissingSequence() {
      return listOwedSequences().entrySet().stream()
          .filter(last -> keyLevel.equals("+") || keyLevel.equals(last.getKey()))
          .filter(last -> sequencesByKey.getOrDefault(last.getKey(), 0) < last.getValue())
          .map(last -> context.name() + " has " + sequencesByKey + ", and awaits " + last)
          .findFirst()
          .orElse(null);
    }

    final void requireNextSequence(Text message, String key, int sequence) {
      int last = sequencesByKey.getOrDefault(key, 0);
      if (!history.mayFollow(key, last, sequence)) {
        context.reportInvalidResponse(message + " follows sequence=" + last);
      }
      sequencesByKey.merge(key, sequence, Math::max);
    }
  }

  private final class Subscriber extends Receiver {
    private final Set<Text> wills = new HashSet<>();

    /** It repeats its SUBSCRIBE, and so gets retained messages amid its queued ones. */
    private boolean isResubscribing;

    Subscriber(ClientContext context, String keyLevel) {
      super(context, true, keyLevel);
    }

    @Override
    Duration getMaxReconnectDelay() {
      return Draws.drawChance(context.getRandom(), 50)
          ? MAX_OFFLINE_DURATION
          : super.getMaxReconnectDelay();
    }

    @Override
    Map<String, Integer> listOwedSequences() {
      return history.listRequiredSequences();
    }

    @Override
    void onMessage(Text message) {
      String[] levels = message.topic().split("/", -1);
      if (isResubscribing && message.retain()) {
        return;
      }
      if (!levels[2].equals(WILL_LEVEL)) {
        int sequence = Integer.parseInt(message.payload());
        requireNextSequence(message, levels[1], sequence);
        context.recordEvent(
            new SensorEvent.Received(context.name(), new SensorEvent.Reading(levels[1], sequence)));
      } else if (!wills.add(message)) {
        context.reportInvalidResponse(message + " is repeated");
      }
    }
  }

  private final class Viewer extends Receiver {
    private Map<String, Integer> minFirstSequences = Map.of();

    Viewer(ClientContext context, String keyLevel) {
      super(context, false, keyLevel);
    }

    @Override
    void onConnected() {
      sequencesByKey.clear();
      minFirstSequences = Map.copyOf(history.getMinRetainedSequences());
    }

    @Override
    Map<String, Integer> listOwedSequences() {
      return history.getMinRetainedSequences();
    }

    @Override
    void onMessage(Text message) {
      String[] levels = message.topic().split("/", -1);
      String key = levels[1];
      if (levels[2].equals(WILL_LEVEL) || !key.startsWith(SensorHistory.RETAINING_PREFIX)) {
        return;
      }
      int sequence = Integer.parseInt(message.payload());
      if (sequencesByKey.containsKey(key)) {
        requireNextSequence(message, key, sequence);
      } else if (sequence < minFirstSequences.getOrDefault(key, 0)
          && sequence < history.getMinRetainedSequences().getOrDefault(key, 0)) {
        context.reportInvalidResponse(message + " is older than " + minFirstSequences.get(key));
      }
      sequencesByKey.put(key, sequence);
    }
  }
}
