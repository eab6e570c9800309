package io.onelog.session.server.shard.connection;

import static io.onelog.core.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.onelog.session.server.state.Drain;
import io.onelog.session.server.state.DueWill;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders what remains of each client id's ended connections: a connection's drain, then its will,
 * then the publishes of the next connection, which would fence both. It indexes the logged drains
 * and due wills, so a new leader rebuilds it.
 */
public final class Predecessors {
  /** A connection that waits for the earlier ones of its client id. */
  interface Successor {
    long getConnectionEpoch();

    /**
     * Reacts to the {@code remaining} work of its predecessors, and returns whether it stops
     * waiting.
     */
    boolean handleProgress(Remaining remaining);
  }

  /**
   * The unfinished connections before some epoch.
   *
   * @param willTopics the distinct topics of their due wills
   */
  record Remaining(int connectionCount, boolean hasDrain, List<String> willTopics) {
    static final Remaining NONE = new Remaining(0, false, List.of());
  }

  private static final class Predecessor {
    @Nullable Drain drain;

    /** Set until the completion of the will is committed. */
    @Nullable DueWill will;

    /** Null once the will's turn has come. */
    @Nullable Runnable willStarter;
  }

  private static final class Client {
    final NavigableMap<Long, Predecessor> predecessorsByEpoch = new TreeMap<>();
    final List<Successor> successors = new ArrayList<>(1);
  }

  private final Map<String, Client> clientsById = new HashMap<>();

  /** Returns the number of connections of {@code clientId} that have a drain or a due will. */
  int getConnectionCount(String clientId) {
    Client client = clientsById.get(clientId);
    return client == null ? 0 : client.predecessorsByEpoch.size();
  }

  /** Returns the wills of {@code clientId} whose completion is not committed, oldest first. */
  List<DueWill> listWills(String clientId) {
    return streamPredecessors(clientId).flatMap(each -> Stream.ofNullable(each.will)).toList();
  }

  boolean isSessionDraining(String clientId, long sessionId) {
    return streamPredecessors(clientId)
        .anyMatch(each -> each.drain != null && each.drain.sessionId() == sessionId);
  }

  void addDrain(Drain drain) {
    getOrAddPredecessor(drain.clientId(), drain.connectionEpoch()).drain = drain;
  }

  void removeDrain(Drain drain) {
    getOrAddPredecessor(drain.clientId(), drain.connectionEpoch()).drain = null;
    advanceClient(drain.clientId());
  }

  /** Runs {@code starter} after the drain of the will's connection, and after all earlier ones. */
  void addWill(DueWill will, Runnable starter) {
    Predecessor predecessor = getOrAddPredecessor(will.clientId(), will.connectionEpoch());
    checkInvariant(
        predecessor.will == null,
        "connectionEpoch=%d has a second due will",
        will.connectionEpoch());
    predecessor.will = will;
    predecessor.willStarter = starter;
    advanceClient(will.clientId());
  }

  void removeWill(DueWill will) {
    Predecessor predecessor = getOrAddPredecessor(will.clientId(), will.connectionEpoch());
    predecessor.will = null;
    predecessor.willStarter = null;
    advanceClient(will.clientId());
  }

  /** Reports the progress to {@code successor}, now and after each change. */
  void addSuccessor(String clientId, Successor successor) {
    Client client = clientsById.get(clientId);
    if (client == null) {
      successor.handleProgress(Remaining.NONE);
    } else if (!reportProgress(client, successor)) {
      client.successors.removeIf(other -> isObsolete(client, other, successor));
      client.successors.add(successor);
    }
  }

  private void advanceClient(String clientId) {
    Client client = requireNonNull(clientsById.get(clientId));
    client.predecessorsByEpoch.values().removeIf(each -> each.drain == null && each.will == null);
    client.successors.removeIf(successor -> reportProgress(client, successor));
    if (client.predecessorsByEpoch.isEmpty()) {
      clientsById.remove(clientId);
      return;
    }
    Predecessor oldest = client.predecessorsByEpoch.firstEntry().getValue();
    Runnable starter = oldest.willStarter;
    if (oldest.drain == null && starter != null) {
      oldest.willStarter = null;
      starter.run();
    }
  }

  /** A connection has one wait, which it no longer needs once it has ended without a drain. */
  private static boolean isObsolete(Client client, Successor earlier, Successor added) {
    long epoch = earlier.getConnectionEpoch();
    Predecessor own = client.predecessorsByEpoch.get(epoch);
    return epoch == added.getConnectionEpoch()
        || (epoch < added.getConnectionEpoch() && (own == null || own.drain == null));
  }

  private static boolean reportProgress(Client client, Successor successor) {
    Collection<Predecessor> earlier =
        client.predecessorsByEpoch.headMap(successor.getConnectionEpoch()).values();
    return successor.handleProgress(
        new Remaining(
            earlier.size(),
            earlier.stream().anyMatch(each -> each.drain != null),
            earlier.stream()
                .flatMap(each -> Stream.ofNullable(each.will))
                .map(will -> will.message().topic())
                .distinct()
                .toList()));
  }

  private Stream<Predecessor> streamPredecessors(String clientId) {
    return Stream.ofNullable(clientsById.get(clientId))
        .flatMap(client -> client.predecessorsByEpoch.values().stream());
  }

  private Predecessor getOrAddPredecessor(String clientId, long connectionEpoch) {
    return clientsById
        .computeIfAbsent(clientId, _ -> new Client())
        .predecessorsByEpoch
        .computeIfAbsent(connectionEpoch, _ -> new Predecessor());
  }
}
