package io.onelog.systemtests;

import static io.onelog.systemtests.fault.load.SocketDevice.encodeConnect;
import static io.onelog.systemtests.fault.load.SocketDevice.encodeDisconnect;
import static io.onelog.systemtests.fault.load.SocketDevice.encodePublish;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.systemtests.fault.load.SocketDevice;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Devices leave one gateway for another while their packets are still in the first. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConnectionOrderIT {
  private static final int OLD_GATEWAY = LocalCluster.STORAGE_NODE_COUNT;
  private static final int NEW_GATEWAY = 0;
  private static final int DEVICE_COUNT = 10;
  private static final Duration MIN_PAUSE = Duration.ofMillis(700);
  private static final int READ_TIMEOUT_MS = 20_000;

  /**
   * A connection that does not await CONNACK has no order within this time
   * (docs/reference/mqtt.md).
   */
  private static final Duration UNORDERED_WINDOW = Duration.ofMillis(300);

  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(1);

  private final List<SocketDevice> devices = new ArrayList<>();

  @AfterEach
  void closeDevices() throws IOException {
    for (SocketDevice device : devices) {
      device.close();
    }
  }

  @ParameterizedTest
  @CsvSource({"persistent, 1", "clean, 0", "unanswered, 0"})
  void shouldRetainMessageOfNewerConnection(String kind, int qos) throws Throwable {
    boolean isClean = !kind.equals("persistent");
    boolean isAnswered = !kind.equals("unanswered");
    for (int index = 0; isAnswered && index < DEVICE_COUNT; index++) {
      connectDevice(OLD_GATEWAY, kind + index, isClean);
    }

    runDuringPause(
        () -> {
          List<SocketDevice> successors = new ArrayList<>();
          for (int index = 0; index < DEVICE_COUNT; index++) {
            SocketDevice old =
                isAnswered
                    ? devices.get(index)
                    : openSocket(OLD_GATEWAY).sendPackets(encodeConnect(kind + index, true, null));
            old.sendPackets(encodePublish(kind + "/" + index, qos, true, "old")).close();
            successors.add(connectDevice(NEW_GATEWAY, kind + index, isClean));
          }
          for (int index = 0; index < DEVICE_COUNT; index++) {
            successors.get(index).publishMessage(kind + "/" + index, true, "new").close();
          }
          if (!isAnswered) {
            // On a slow machine, MIN_PAUSE can elapse before the last old CONNECT is sent.
            Thread.sleep(UNORDERED_WINDOW);
          }
        });

    SocketDevice observer = connectDevice(NEW_GATEWAY, "", true).addSubscription(kind + "/+");
    List<String> retained = new ArrayList<>();
    while (retained.size() < DEVICE_COUNT) {
      retained.add(observer.readPayload());
    }
    assertThat(retained).containsOnly("new");
  }

  @Test
  void shouldDisplaceNobodyWithClosedConnect() throws Throwable {
    // Deliveries during the pause tell the old gateway of the latest connects.
    for (int index = 0; index < 200; index++) {
      connectDevice(OLD_GATEWAY, "resident" + index, true).addSubscription("broadcast");
    }
    SocketDevice dispatcher = connectDevice(NEW_GATEWAY, "dispatcher", true);
    List<SocketDevice> successors = new ArrayList<>();

    runDuringPause(
        () -> {
          for (int index = 0; index < DEVICE_COUNT; index++) {
            openSocket(OLD_GATEWAY).sendPackets(encodeConnect("d" + index, true, null)).close();
            successors.add(
                connectDevice(NEW_GATEWAY, "d" + index, true).addSubscription("command"));
          }
          dispatcher.publishMessage("broadcast", false, "");
        });
    dispatcher.publishMessage("command", false, "on");

    assertThat(successors)
        .allSatisfy(successor -> assertThat(successor.readPayload()).isEqualTo("on"));
  }

  /** Runs first, so that the gateways are still loading classes. */
  @Test
  @Order(1)
  void shouldKeepEveryQos0MessageInOrderAcrossHealthyReconnects() throws IOException {
    int connectionCount = 20;
    int burstSize = 500;
    SocketDevice observer = connectDevice(NEW_GATEWAY, "", true).addSubscription("counter");

    for (int number = 0; number < connectionCount; number++) {
      byte[][] packets = new byte[burstSize + 1][];
      for (int index = 0; index < burstSize; index++) {
        packets[index] =
            encodePublish("counter", 0, false, Integer.toString(number * burstSize + index));
      }
      packets[burstSize] = encodeDisconnect();
      connectDevice(number % 2 == 0 ? OLD_GATEWAY : NEW_GATEWAY, "counter", true)
          .sendPackets(packets)
          .close();
    }

    for (int expected = 0; expected < connectionCount * burstSize; expected++) {
      assertThat(observer.readPayload()).isEqualTo(Integer.toString(expected));
    }
  }

  private void runDuringPause(Executable action) throws Throwable {
    long startNanos = System.nanoTime();
    CLUSTER.getNode(OLD_GATEWAY).freeze();
    try {
      action.execute();
      Thread.sleep(MIN_PAUSE.minusNanos(System.nanoTime() - startNanos));
    } finally {
      CLUSTER.getNode(OLD_GATEWAY).resume();
    }
    CLUSTER.awaitRecovery();
    // The old packets must have no effect, so there is no event to wait for.
    Thread.sleep(MIN_PAUSE);
  }

  private SocketDevice connectDevice(int nodeId, String clientId, boolean isClean)
      throws IOException {
    return openSocket(nodeId).startSession(encodeConnect(clientId, isClean, null));
  }

  private SocketDevice openSocket(int nodeId) throws IOException {
    HostPort address = CLUSTER.getNode(nodeId).getMqttAddress();
    Socket socket = new Socket(address.host(), address.port());
    socket.setSoTimeout(READ_TIMEOUT_MS);
    devices.add(new SocketDevice(socket));
    return devices.getLast();
  }
}
