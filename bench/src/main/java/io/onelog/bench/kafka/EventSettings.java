package io.onelog.bench.kafka;

import static java.util.Objects.requireNonNull;

import io.onelog.bench.workload.EventMode;
import io.onelog.bench.workload.RunPlan;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.common.config.ConfigResource;

/** The topic setting {@code events}, which other brokers and earlier versions lack. */
public final class EventSettings {
  static final String DELIVERIES_TOPIC = "onelog.deliveries";

  private static final String PRESENCE_TOPIC = "onelog.presence";
  private static final String KEY = "events";

  private EventSettings() {}

  /** Applies the workload's {@link EventMode}. */
  public static void applyMode(RunPlan plan, Duration timeout)
      throws IOException, InterruptedException {
    EventMode mode = plan.workload().events();
    if (mode == EventMode.KEEP) {
      return;
    }
    List<AlterConfigOp> change =
        List.of(new AlterConfigOp(new ConfigEntry(KEY, mode.toString()), AlterConfigOp.OpType.SET));
    Map<ConfigResource, Collection<AlterConfigOp>> changes = new HashMap<>();
    Stream.of(DELIVERIES_TOPIC, PRESENCE_TOPIC, plan.getCommandStream())
        .forEach(topic -> changes.put(createResource(topic), change));
    try (Admin admin = KafkaClients.createAdmin(plan, "events")) {
      admin.incrementalAlterConfigs(changes).all().get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("cannot set events=" + mode + ": " + e, e);
    }
  }

  /** Returns whether the commands of {@code plan} have outcomes that its user may read. */
  static boolean areOutcomesReported(RunPlan plan) throws InterruptedException, ExecutionException {
    if (plan.workload().events() != EventMode.KEEP) {
      return plan.workload().events() == EventMode.ON;
    }
    try (Admin admin = KafkaClients.createAdmin(plan, "events")) {
      if (!admin
          .listTopics(new ListTopicsOptions().listInternal(true))
          .names()
          .get()
          .contains(DELIVERIES_TOPIC)) {
        return false;
      }
      String commandSetting = fetchSetting(admin, plan.getCommandStream());
      return !fetchSetting(admin, DELIVERIES_TOPIC).equals("off")
          && (commandSetting.equals("on")
              || (commandSetting.equals("default") && !plan.workload().broadcast()));
    }
  }

  private static String fetchSetting(Admin admin, String topic)
      throws InterruptedException, ExecutionException {
    ConfigResource resource = createResource(topic);
    ConfigEntry entry =
        requireNonNull(admin.describeConfigs(List.of(resource)).all().get().get(resource)).get(KEY);
    return entry == null ? "off" : entry.value();
  }

  private static ConfigResource createResource(String topic) {
    return new ConfigResource(ConfigResource.Type.TOPIC, topic);
  }
}
