package io.onelog.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.Environment;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.DecodeException;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.loop.EventLoop;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Violation;
import io.onelog.testkit.Simulator;
import io.onelog.transport.Endpoint;
import io.onelog.transport.GatewayMessage;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * No message that passes {@link GatewayMessage#isAllowedFromGateway} may stop a storage node. Under
 * load, the storage nodes' handlers get a gateway's messages with one field replaced, and generated
 * messages of every type that they accept from a gateway.
 */
class GatewayMessageRangeTest {
  private static final int GATEWAY_ID = 4;
  private static final int STORAGE_NODE_COUNT = 3;
  private static final Duration GENERATION_INTERVAL = Duration.ofMillis(200);

  private final Map<String, Integer> countsByType = new TreeMap<>();

  static IntStream listSeeds() {
    return IntStream.range(0, 8);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldKeepStorageNodesRunning(int seed) throws ReflectiveOperationException {
    Simulator simulator = new Simulator(seed);
    Simulation simulation =
        new Simulation(simulator, ClusterShape.createFixedShape(), new Coverage());
    SimulatedCluster cluster = simulation.getCluster();
    cluster.issueCertificates();
    simulation.getWorkload().addRandomClients();
    simulation.recover();
    // A gateway may lose or invent its own clients' messages, which the checkers would report.
    ((List<?>) readField(simulation.getHistory(), "listeners")).clear();
    simulation.getWorkload().setLoadEnabled(true);
    Random random = new Random(seed);
    for (int nodeId = 0; nodeId < STORAGE_NODE_COUNT; nodeId++) {
      for (Object messenger : listMessengers(cluster, nodeId)) {
        EventLoop loop = ((Environment) readField(messenger, "environment")).loop();
        wrapHandlers(messenger, (type, handler) -> addMutations(type, handler, loop, random));
      }
    }
    for (Object messenger : listMessengers(cluster, GATEWAY_ID)) {
      wrapHandlers(messenger, (_, handler) -> ignoreFailures(handler));
    }

    try {
      simulator.runFor(Duration.ofSeconds(10));
    } catch (RuntimeException | AssertionError e) {
      if (isRaisedByObserver(e)) {
        return;
      }
      throw e;
    }

    assertThat(countsByType).hasSizeGreaterThan(15);
  }

  /** A simulated client or log reader has found a record that no client has sent. */
  private static boolean isRaisedByObserver(Throwable failure) {
    return failure instanceof Violation
        || Stream.of(failure.getStackTrace())
            .anyMatch(frame -> frame.getClassName().startsWith("io.onelog.simulation.client."));
  }

  private BiConsumer<Endpoint, Object> addMutations(
      Class<Object> type, BiConsumer<Endpoint, Object> handler, EventLoop loop, Random random) {
    if (!GatewayMessage.class.isAssignableFrom(type)) {
      return handler;
    }
    MessageMutator mutator = new MessageMutator(random);
    loop.schedulePeriodic(
        GENERATION_INTERVAL,
        () ->
            deliverMessage(
                type, () -> mutator.generateValue(type), Endpoint.ofNode(GATEWAY_ID), handler));
    int mutationPeriod = 1 << random.nextInt(5);
    return (sender, message) -> {
      if (sender.nodeId() != GATEWAY_ID
          || random.nextInt(mutationPeriod) > 0
          || !deliverMessage(type, () -> mutator.mutateMessage(message), sender, handler)) {
        handler.accept(sender, message);
      }
    };
  }

  private static BiConsumer<Endpoint, Object> ignoreFailures(BiConsumer<Endpoint, Object> handler) {
    return (sender, message) -> {
      try {
        handler.accept(sender, message);
      } catch (RuntimeException _) {
        // The gateway gets answers to requests that it has never sent.
      }
    };
  }

  private static Collection<?> listMessengers(SimulatedCluster cluster, int nodeId)
      throws ReflectiveOperationException {
    Object main = readField(requireNonNull(cluster.getNodes().get(nodeId).getNode()), "messenger");
    return new TreeMap<>((Map<?, ?>) readField(readField(main, "process"), "endpoints")).values();
  }

  @SuppressWarnings("unchecked")
  private static void wrapHandlers(
      Object messenger,
      BiFunction<Class<Object>, BiConsumer<Endpoint, Object>, BiConsumer<Endpoint, Object>> wrapper)
      throws ReflectiveOperationException {
    var registrations = (Map<Integer, Object>) readField(messenger, "registrations");
    for (int typeId : List.copyOf(registrations.keySet())) {
      Object registration = requireNonNull(registrations.get(typeId));
      var type = (Class<Object>) readField(registration, "type");
      var handler = (BiConsumer<Endpoint, Object>) readField(registration, "handler");
      Constructor<?> constructor = registration.getClass().getDeclaredConstructors()[0];
      constructor.setAccessible(true);
      registrations.put(
          typeId,
          constructor.newInstance(type, RecordCodec.of(type), wrapper.apply(type, handler)));
    }
  }

  private interface MessageSource {
    Object createMessage() throws ReflectiveOperationException;
  }

  /** Returns false if the transport would not pass the message to its handler. */
  private boolean deliverMessage(
      Class<Object> type,
      MessageSource source,
      Endpoint sender,
      BiConsumer<Endpoint, Object> handler) {
    Object message;
    try {
      WireWriter writer = new WireWriter().setClusterVersion(ClusterVersion.NEWEST);
      RecordCodec.of(type).write(writer, source.createMessage());
      message =
          RecordCodec.of(type)
              .read(new WireReader(writer.toByteArray()).setClusterVersion(ClusterVersion.NEWEST));
    } catch (InvocationTargetException | DecodeException _) {
      return false;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot create a message of " + type, e);
    }
    if (!((GatewayMessage) message).isAllowedFromGateway(GATEWAY_ID)) {
      return false;
    }
    countsByType.merge(type.getName(), 1, Integer::sum);
    try {
      handler.accept(sender, message);
    } catch (RuntimeException | AssertionError e) {
      throw new IllegalStateException("the handler failed for %.1000s".formatted(message), e);
    }
    return true;
  }

  private static Object readField(Object owner, String name) throws ReflectiveOperationException {
    for (Class<?> type = owner.getClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (field.getName().equals(name)) {
          field.setAccessible(true);
          return field.get(owner);
        }
      }
    }
    throw new NoSuchFieldException(name);
  }
}
