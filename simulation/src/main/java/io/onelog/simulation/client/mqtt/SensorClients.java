package io.onelog.simulation.client.mqtt;

import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.client.Workload;
import io.onelog.simulation.cluster.Draws;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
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

  private static final Duration MAX_OFFLINE_DURATION = Duration.ofSeconds(6);
  private static final String WILL_LEVEL = "will";

  /** The keys of devices that publish at QoS 1, and so may store a sequence again. */
  private static final String QOS_1_PREFIX = "once-or-more";

  private static final String RETAINING_PREFIX = "retaining";

  private final Workload workload;
  private final SortedMap<String, Integer> acknowledgedSequences = new TreeMap<>();
  private final List<Client> publishers = new ArrayList<>();
  private final List<PipelinedPublisher> pipelinedPublishers = new ArrayList<>();
  private final List<Subscriber> subscribers = new ArrayList<>();
  private final List<Viewer> viewers = new ArrayList<>();
  private boolean isPublishing;
  private int lostConnectionCount;

  public SensorClients(Workload workload) {
    this.workload = workload;
  }

  /** Adds devices of each kind. They connect at once, and publish after {@link #setPublishing}. */
  public void addPublishers(int countPerKind, boolean usesWills) {
    for (int index = 0; index < countPerKind; index++) {
      addPipelinedPublisher(QOS_1_PREFIX + index, 1);
      addPipelinedPublisher("once" + index, 2);
      boolean isRare = index % 2 == 1;
      publishers.add(
          workload.addClient(
              RETAINING_PREFIX + index, context -> new Reporter(context, usesWills, isRare)));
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

  public void setPublishing(boolean publishing) {
    isPublishing = publishing;
  }

  public List<Client> getPublishers() {
    return publishers;
  }

  public List<Client> listReceivers() {
    return Stream.<Client>concat(subscribers.stream(), viewers.stream()).toList();
  }

  /** Returns how often a gateway has closed or failed a pipelining device's connection. */
  public int getLostConnectionCount() {
    return lostConnectionCount;
  }

  public SortedMap<String, Integer> getAcknowledgedSequences() {
    return acknowledgedSequences;
  }

  public static boolean mayRepeat(String key) {
    return key.startsWith(QOS_1_PREFIX);
  }

  /** Returns what must still happen after the publishing has ended, or null. */
  public @Nullable String findObligation() {
    if (pipelinedPublishers.stream().anyMatch(PipelinedPublisher::hasUnfinishedExchange)) {
      return "a publish has no acknowledgment";
    }
    return Stream.<Receiver>concat(subscribers.stream(), viewers.stream())
        .map(Receiver::findMissingSequence)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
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
                    sequence -> acknowledgedSequences.merge(key, sequence, Math::max),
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
    private int sequence;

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
      if (isPublishing && canPublish() && !(isRare && sequence > 0)) {
        publish(new Text(formatTopic(context.name(), "value"), Integer.toString(++sequence), true));
      }
    }

    @Override
    void onPublished(Text message) {
      acknowledgedSequences.put(context.name(), sequence);
    }
  }

  private abstract class Receiver extends SessionEndpoint {
    final Map<String, Integer> sequencesByKey = new TreeMap<>();
    private final String keyLevel;

    Receiver(ClientContext context, boolean isPersistent, String keyLevel) {
      super(context, isPersistent, formatTopic(keyLevel, "#"));
      this.keyLevel = keyLevel;
    }

    /** Returns whether this receiver must reach the last acknowledged sequence of {@code key}. */
    abstract boolean isOwed(String key);

    final @Nullable String findMissingSequence() {
      return acknowledgedSequences.entrySet().stream()
          .filter(last -> keyLevel.equals("+") || keyLevel.equals(last.getKey()))
          .filter(last -> isOwed(last.getKey()))
          .filter(last -> sequencesByKey.getOrDefault(last.getKey(), 0) < last.getValue())
          .map(last -> context.name() + " has " + sequencesByKey + ", and awaits " + last)
          .findFirst()
          .orElse(null);
    }

    final void requireNextSequence(Text message, String key, int sequence) {
      int last = sequencesByKey.getOrDefault(key, 0);
      if (sequence != last + 1 && !(mayRepeat(key) && sequence <= last)) {
        context.reportInvalidResponse(message + " follows sequence=" + last);
      }
      sequencesByKey.merge(key, sequence, Math::max);
    }
  }

  private final class Subscriber extends Receiver {
    private final Set<Text> wills = new HashSet<>();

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
    boolean isOwed(String key) {
      return true;
    }

    @Override
    void onMessage(Text message) {
      String[] levels = message.topic().split("/", -1);
      if (!levels[2].equals(WILL_LEVEL)) {
        requireNextSequence(message, levels[1], Integer.parseInt(message.payload()));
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
      minFirstSequences = Map.copyOf(acknowledgedSequences);
    }

    @Override
    boolean isOwed(String key) {
      return key.startsWith(RETAINING_PREFIX);
    }

    @Override
    void onMessage(Text message) {
      String[] levels = message.topic().split("/", -1);
      String key = levels[1];
      if (levels[2].equals(WILL_LEVEL) || !isOwed(key)) {
        return;
      }
      int sequence = Integer.parseInt(message.payload());
      if (sequencesByKey.containsKey(key)) {
        requireNextSequence(message, key, sequence);
      } else if (sequence < minFirstSequences.getOrDefault(key, 0)) {
        context.reportInvalidResponse(message + " is older than " + minFirstSequences.get(key));
      }
      sequencesByKey.put(key, sequence);
    }
  }
}
