package io.onelog.simulation.client.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.security.device.PasswordDigester;
import io.onelog.server.Node;
import io.onelog.session.CredentialChange;
import io.onelog.session.CredentialChange.Kind;
import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.client.Workload;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.Event;
import io.onelog.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Changes the credential of one {@link PasswordDevice}, one change at a time, through any node. Its
 * timeouts are often short, so that later changes meet requests that are still on their way.
 */
public final class CredentialOperator implements Client {
  private static final List<Kind> KINDS =
      List.of(
          Kind.SET_PASSWORD,
          Kind.SET_PASSWORD,
          Kind.REVOKE,
          Kind.RESTORE,
          Kind.RESTORE,
          Kind.DELETE);

  private final ClientContext context;
  private final SimulatedCluster cluster;
  private final PasswordDevice device;
  private final int changePercent;

  /** The process that runs the current change. If it dies, the outcome stays unknown. */
  private @Nullable SimulatedProcess server;

  private long startNanos;

  private CredentialOperator(
      ClientContext context, SimulatedCluster cluster, PasswordDevice device) {
    this.context = context;
    this.cluster = cluster;
    this.device = device;
    // Rare changes leave a credential to live through many faults and snapshots.
    changePercent = Draws.drawValue(context.getRandom(), 3, 20, 100);
  }

  /** Adds two devices with an operator each. Call it before the simulator first runs. */
  public static void addClients(Workload workload, SimulatedCluster cluster) {
    cluster.enableAuthenticatingListeners();
    for (String clientId : List.of("secured0", "secured1")) {
      PasswordDevice device = workload.addClient(clientId, PasswordDevice::new);
      workload.addClient(
          clientId + "-operator", context -> new CredentialOperator(context, cluster, device));
    }
  }

  @Override
  public ClientContext getContext() {
    return context;
  }

  @Override
  public void generateLoad() {
    SimulatedNode target =
        cluster.followRedirect(Draws.drawElement(context.getRandom(), cluster.getNodes()));
    Node node = target.getNode();
    if (node != null
        && !isBusy()
        && (startNanos == 0 || Draws.drawChance(context.getRandom(), changePercent))) {
      startChange(
          node,
          target.getProcess(),
          startNanos == 0 ? Kind.SET_PASSWORD : Draws.drawElement(context.getRandom(), KINDS));
    }
  }

  /** An operator has no connection of its own; the faults of its node stand for its own. */
  @Override
  public void injectFault() {}

  @Override
  public @Nullable String findPendingWork(long sinceNanos) {
    return isBusy() && startNanos < sinceNanos ? "waits for a credential change" : null;
  }

  private boolean isBusy() {
    return server != null && server.isAlive();
  }

  private void startChange(Node node, SimulatedProcess process, Kind kind) {
    String clientId = device.getContext().name();
    int password = kind == Kind.SET_PASSWORD ? device.advancePassword() : 0;
    CredentialChange change =
        kind == Kind.SET_PASSWORD
            ? CredentialChange.ofPassword(
                clientId,
                PasswordDigester.WITHOUT_PEPPER.digestPassword(
                    clientId, PasswordDevice.formatPassword(password).getBytes(UTF_8)))
            : CredentialChange.of(kind, clientId);
    Runnable disconnectCheck =
        kind == Kind.REVOKE || kind == Kind.DELETE ? device.prepareDisconnectCheck() : () -> {};
    Duration timeout = Duration.ofMillis(Draws.drawValue(context.getRandom(), 3, 300, 5_000));
    Event.CredentialChangeSent sent = new Event.CredentialChangeSent(clientId, kind, password);
    context.recordEvent(sent);
    server = process;
    startNanos = context.getNowNanos();
    process.execute(
        () ->
            node.getCredentialClient()
                .applyChanges(
                    List.of(change),
                    timeout,
                    outcome -> {
                      server = null;
                      if (outcome != null) {
                        context.recordEvent(new Event.CredentialChanged(sent));
                        disconnectCheck.run();
                      }
                    }));
  }
}
