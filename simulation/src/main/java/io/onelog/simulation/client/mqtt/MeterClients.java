package io.onelog.simulation.client.mqtt;

import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.client.Workload;
import io.onelog.simulation.cluster.Draws;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Clients that exercise retained messages, shared subscriptions and wills, and check them. A
 * reporter publishes rising versions of a few retained topics.
 *
 * <ul>
 *   <li>A viewer, in each new session, gets every topic's versions in order without a gap, from no
 *       earlier than the one acknowledged when it subscribed.
 *   <li>Two workers share a subscription, and together get each version once.
 *   <li>A watcher gets each will of the reporter at most once, and never after a message of a later
 *       connection.
 * </ul>
 */
public final class MeterClients {
  private static final int TOPIC_COUNT = 5;
  private static final String METER_PREFIX = "meters/";
  private static final String PRESENCE_TOPIC = "presence";
  private static final String WILL_PREFIX = "will ";

  private final int[] acknowledgedVersions = new int[TOPIC_COUNT];
  private final long[] acknowledgedNanos = new long[TOPIC_COUNT];
  private final BitSet establishedConnections = new BitSet();

  /** What the workers have yet to get, with the time of its acknowledgment, oldest first. */
  private final SequencedMap<String, Long> owedToWorkers = new LinkedHashMap<>();

  private final Set<String> receivedByWorkers = new HashSet<>();
  private final List<SessionEndpoint> workers = new ArrayList<>();

  private MeterClients() {}

  public static void addClients(Workload workload) {
    MeterClients clients = new MeterClients();
    workload.addClient("reporter", context -> clients.new Reporter(context));
    workload.addClient("viewer", context -> clients.new Viewer(context));
    workload.addClient("watcher", context -> clients.new Watcher(context));
    for (String name : List.of("worker0", "worker1")) {
      clients.workers.add(workload.addClient(name, context -> clients.new Worker(context)));
    }
  }

  private static int getTopicIndex(SessionEndpoint.Text value) {
    return Integer.parseInt(value.topic().substring(METER_PREFIX.length()));
  }

  private static String formatVersion(SessionEndpoint.Text value) {
    return value.topic() + "=" + value.payload();
  }

  private final class Reporter extends SessionEndpoint {
    private int connectionNumber;
    private int backlogCount;
    private boolean isAnnouncementDue;
    private boolean isOwedToWorkers;

    Reporter(ClientContext context) {
      super(context, true, null);
    }

    @Override
    Text createWill() {
      return new Text(PRESENCE_TOPIC, WILL_PREFIX + ++connectionNumber, false);
    }

    @Override
    void onConnected() {
      establishedConnections.set(connectionNumber);
      isAnnouncementDue = true;
      publishNext();
    }

    @Override
    public void generateLoad() {
      backlogCount = TOPIC_COUNT;
      publishNext();
    }

    @Override
    void onPublished(Text message) {
      if (message.retain()) {
        acknowledgedVersions[getTopicIndex(message)]++;
        acknowledgedNanos[getTopicIndex(message)] = context.getNowNanos();
        if (isOwedToWorkers && !receivedByWorkers.contains(formatVersion(message))) {
          owedToWorkers.put(formatVersion(message), context.getNowNanos());
        }
      }
      publishNext();
    }

    private void publishNext() {
      if (canPublish() && isAnnouncementDue) {
        isAnnouncementDue = false;
        publish(new Text(PRESENCE_TOPIC, Integer.toString(connectionNumber), false));
      } else if (canPublish() && backlogCount > 0) {
        backlogCount--;
        isOwedToWorkers = workers.stream().anyMatch(SessionEndpoint::isSubscribed);
        // Most topics change rarely, so that retention deletes their records.
        int index =
            Draws.drawChance(context.getRandom(), 80)
                ? 0
                : context.getRandom().nextInt(TOPIC_COUNT);
        publish(
            new Text(
                METER_PREFIX + index, Integer.toString(acknowledgedVersions[index] + 1), true));
      }
    }
  }

  private final class Viewer extends SessionEndpoint {
    private int[] versions = new int[TOPIC_COUNT];
    private int[] minFirstVersions = new int[TOPIC_COUNT];

    private long connectedNanos;

    Viewer(ClientContext context) {
      super(context, false, METER_PREFIX + "#");
    }

    @Override
    void onConnected() {
      versions = new int[TOPIC_COUNT];
      minFirstVersions = acknowledgedVersions.clone();

      connectedNanos = context.getNowNanos();
    }

    @Override
    void onMessage(Text value) {
      int index = getTopicIndex(value);
      int version = Integer.parseInt(value.payload());
      if (versions[index] == 0
          ? version < minFirstVersions[index]
          : version != versions[index] + 1 || value.retain()) {
        context.reportInvalidResponse(
            "%s follows version=%d, with minFirstVersion=%d"
                .formatted(value, versions[index], minFirstVersions[index]));
      }
      context.coverage().add("mqtt.retained_delivered", value.retain() ? 1 : 0);
      versions[index] = version;
    }

    @Override
    public @Nullable String findPendingWork(long sinceNanos) {
      for (int index = 0; index < TOPIC_COUNT; index++) {
        if (versions[index] < acknowledgedVersions[index]
            && Math.max(connectedNanos, acknowledgedNanos[index]) < sinceNanos) {
          return "awaits " + METER_PREFIX + index + "=" + acknowledgedVersions[index];
        }
      }
      return super.findPendingWork(sinceNanos);
    }
  }

  private final class Worker extends SessionEndpoint {
    Worker(ClientContext context) {
      super(context, true, "$share/workers/" + METER_PREFIX + "#");
    }

    @Override
    void onMessage(Text value) {
      if (!receivedByWorkers.add(formatVersion(value))) {
        context.reportInvalidResponse("the shared subscription repeats " + value);
      }
      context.coverage().increment("mqtt.shared_delivered");
      owedToWorkers.remove(formatVersion(value));
    }

    @Override
    public @Nullable String findPendingWork(long sinceNanos) {
      return !owedToWorkers.isEmpty() && owedToWorkers.firstEntry().getValue() < sinceNanos
          ? "awaits " + owedToWorkers.firstEntry().getKey()
          : super.findPendingWork(sinceNanos);
    }
  }

  private final class Watcher extends SessionEndpoint {
    private final BitSet receivedWills = new BitSet();
    private int latestConnectionNumber;

    Watcher(ClientContext context) {
      super(context, true, PRESENCE_TOPIC);
    }

    @Override
    void onMessage(Text presence) {
      if (!presence.payload().startsWith(WILL_PREFIX)) {
        latestConnectionNumber = Integer.parseInt(presence.payload());
        return;
      }
      int number = Integer.parseInt(presence.payload().substring(WILL_PREFIX.length()));
      // A CONNECT that the network delayed can take the session after a later one, unanswered.
      if (receivedWills.get(number)
          || (number < latestConnectionNumber && establishedConnections.get(number))) {
        context.reportInvalidResponse(
            presence + " is repeated, or follows connectionNumber=" + latestConnectionNumber);
      }
      context.coverage().increment("mqtt.will_delivered");
      receivedWills.set(number);
    }
  }
}
