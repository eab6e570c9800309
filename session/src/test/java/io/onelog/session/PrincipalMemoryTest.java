package io.onelog.session;

import static io.onelog.session.testing.SessionCluster.createMessage;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.access.AccessChange;
import io.onelog.metadata.access.AccessControl;
import io.onelog.metadata.access.User;
import io.onelog.metadata.capacity.HeapShare;
import io.onelog.security.Principal;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The largest holder of session memory is refused first. */
class PrincipalMemoryTest {
  private static final int SHARE_BYTES = 100_000;

  private final SessionCluster cluster = new SessionCluster();
  private int nextIndex = 1000;

  @BeforeEach
  void limitShare() {
    cluster.setShareBytes(HeapShare.SESSIONS, SHARE_BYTES);
  }

  @Test
  void shouldAdmitOthersAfterUserHasGrownItsSessionsInEveryWay() {
    Function<String, Login> user = createUser("filler");
    List<Device> sessions = fillShare(user, 0, _ -> true);
    sessions.forEach(session -> session.connect(0).subscribe("a", 1).disconnect());
    sessions.forEach(session -> tryConnect(session, 800));

    assertThat(fillShare(createUser("other"), 0, _ -> true)).isNotEmpty();
    assertThat(fillShare(user, 0, _ -> true)).isEmpty();
    assertThat(fillShare(PrincipalMemoryTest::createDeviceLogin, 0, _ -> true)).isNotEmpty();
  }

  @Test
  void shouldAdmitDeviceInAnotherShardAfterRestartOfAllNodes() {
    Function<String, Login> user = createUser("filler");
    Predicate<String> isInFirstShard =
        id -> cluster.getSessionShard(id).equals(cluster.getSessionShard("first"));
    fillShare(user, 0, isInFirstShard);

    for (int nodeId = 0; nodeId < SessionCluster.STORAGE_NODE_COUNT; nodeId++) {
      cluster.restartNode(nodeId);
      cluster.runForSeconds(5);
    }

    assertThat(fillShare(user, 0, _ -> true)).isEmpty();
    assertThat(fillShare(PrincipalMemoryTest::createDeviceLogin, 0, isInFirstShard.negate()))
        .isNotEmpty();
  }

  @Test
  void shouldAdmitDeviceAfterLargeWillsHaveFilledTheShare() {
    for (int willBytes = 40_000; willBytes > 1100; willBytes /= 2) {
      fillShare(PrincipalMemoryTest::createDeviceLogin, willBytes, _ -> true);
    }

    assertThat(fillShare(PrincipalMemoryTest::createDeviceLogin, 0, _ -> true))
        .hasSizeGreaterThan(20);
  }

  @Test
  void shouldEndAllowanceWithSessionsOfLargestHolder() {
    List<Device> sessions = fillShare(createUser("filler"), 0, _ -> true);
    for (Device session : sessions) {
      session.expirySeconds = 0;
      session.connect(0).disconnect();
    }
    cluster.runForSeconds(5);

    assertThat(fillShare(PrincipalMemoryTest::createDeviceLogin, 0, _ -> true).size())
        .isBetween(SHARE_BYTES * 85 / 100 / 455, SHARE_BYTES * 90 / 100 / 455);
  }

  /** Creates offline sessions until one is refused, and returns the others. */
  private List<Device> fillShare(
      Function<String, Login> loginFactory, int willBytes, Predicate<String> clientIdFilter) {
    List<Device> devices = new ArrayList<>();
    while (true) {
      String clientId = "c" + nextIndex++;
      if (clientIdFilter.test(clientId)) {
        Device device = new Device(cluster, clientId);
        device.login = loginFactory.apply(clientId);
        if (!tryConnect(device, willBytes)) {
          return devices;
        }
        devices.add(device);
        assertThat(devices).hasSizeLessThan(SHARE_BYTES / 400);
      }
    }
  }

  private static boolean tryConnect(Device device, int willBytes) {
    device.will =
        willBytes == 0 ? null : new Will(createMessage("status", 1, "x".repeat(willBytes)), 0);
    if (device.connect(0).closeReason != null) {
      assertThat(device.closeReason).isEqualTo(CloseReason.MEMORY_LIMIT);
      return false;
    }
    device.disconnect();
    return true;
  }

  private Function<String, Login> createUser(String name) {
    cluster.changeAccess(
        new AccessChange.CreateUser(
            new User(
                name,
                List.of(AccessControl.ADMIN_ROLE),
                new User.Login(List.of(), true),
                User.Quota.UNLIMITED,
                0)));
    User user = requireNonNull(cluster.getMetadata().getAccessControl().getUser(name));
    return _ -> new Login(new Principal.AuthenticatedUser(user), null);
  }

  private static Login createDeviceLogin(String clientId) {
    return new Login(new Principal.Device(clientId), null);
  }
}
