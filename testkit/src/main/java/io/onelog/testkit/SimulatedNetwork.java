package io.onelog.testkit;

import io.onelog.core.HostPort;
import io.onelog.core.net.Connection;
import io.onelog.core.net.PeerIdentity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The links between hosts. As with TCP, a blocked link delays a connection's data until the link
 * heals; data is lost only when its connection closes.
 */
public final class SimulatedNetwork {
  private record Link(String source, String target) {}

  private final Simulator simulator;
  private final Set<Link> blockedLinks = new HashSet<>();
  private final Map<HostPort, List<SimulatedListener>> listeners = new HashMap<>();
  private final Map<String, Duration> hostDelays = new HashMap<>();
  private final Map<HostPort, PeerIdentity> certificates = new HashMap<>();
  private final List<Runnable> retransmissions = new ArrayList<>();
  private long minDelayNanos = Duration.ofNanos(50_000).toNanos();
  private long maxDelayNanos = Duration.ofNanos(300_000).toNanos();
  private int windowBytes = 256 << 10;
  private boolean isRefusingBlockedConnections;

  SimulatedNetwork(Simulator simulator) {
    this.simulator = simulator;
  }

  /** Sets the range of the one-way delay. */
  public void setDelay(Duration min, Duration max) {
    minDelayNanos = min.toNanos();
    maxDelayNanos = max.toNanos();
  }

  /**
   * Makes the host of {@code address} present {@code identity} on later connections to or from that
   * port, as with TLS, if the other host has a certificate for it too.
   */
  public void setCertificate(HostPort address, PeerIdentity identity) {
    certificates.put(address, identity);
  }

  @Nullable PeerIdentity findCertificate(HostPort address) {
    return certificates.get(address);
  }

  /** Adds {@code delay} to the data between {@code host} and any other host, in each direction. */
  public void setHostDelay(String host, Duration delay) {
    hostDelays.put(host, delay);
  }

  long getHostDelayNanos(String source, String target) {
    return hostDelays.isEmpty() || source.equals(target)
        ? 0
        : hostDelays
            .getOrDefault(source, Duration.ZERO)
            .plus(hostDelays.getOrDefault(target, Duration.ZERO))
            .toNanos();
  }

  public Duration getMaxDelay() {
    return Duration.ofNanos(maxDelayNanos);
  }

  /** Sets how many unread bytes the kernels hold for one direction of a connection. */
  public void setWindowBytes(int windowBytes) {
    this.windowBytes = windowBytes;
  }

  /** Blocks packets from host {@code source} to host {@code target}, in that direction only. */
  public void blockLink(String source, String target) {
    blockedLinks.add(new Link(source, target));
  }

  /**
   * Blocks both directions between each host of {@code firstSide} and each of {@code secondSide}.
   */
  public void partition(Collection<String> firstSide, Collection<String> secondSide) {
    for (String first : firstSide) {
      for (String second : secondSide) {
        blockLink(first, second);
        blockLink(second, first);
      }
    }
  }

  /** Makes a connection attempt over a blocked link fail with a refusal, instead of a timeout. */
  public void refuseBlockedConnections() {
    isRefusingBlockedConnections = true;
  }

  boolean isRefusingBlockedConnections() {
    return isRefusingBlockedConnections;
  }

  /** Unblocks every link. */
  public void heal() {
    blockedLinks.clear();
    retransmissions.forEach(action -> simulator.scheduleAt(drawArrivalNanos(), action));
    retransmissions.clear();
  }

  public boolean isReachable(String source, String target) {
    return blockedLinks.isEmpty()
        || source.equals(target)
        || !blockedLinks.contains(new Link(source, target));
  }

  int getWindowBytes() {
    return windowBytes;
  }

  /** Returns the modifiable list of the listeners that share {@code address}. */
  List<SimulatedListener> getListeners(HostPort address) {
    return listeners.computeIfAbsent(address, _ -> new ArrayList<>());
  }

  long drawArrivalNanos() {
    return simulator.getNowNanos()
        + simulator.getRandom().nextLong(minDelayNanos, maxDelayNanos + 1);
  }

  void retryAfterHeal(Runnable action) {
    retransmissions.add(action);
  }

  /** Returns whether the other end's host knows that {@code connection} is closed. */
  public static boolean hasCloseArrived(Connection connection) {
    return ((SimulatedConnection) connection).hasCloseArrived();
  }
}
