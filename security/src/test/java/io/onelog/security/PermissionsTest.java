package io.onelog.security;

import static io.onelog.metadata.access.AccessOperation.DESCRIBE;
import static io.onelog.metadata.access.AccessOperation.MANAGE;
import static io.onelog.metadata.access.AccessOperation.READ;
import static io.onelog.metadata.access.AccessOperation.WRITE;
import static io.onelog.metadata.access.Resource.CLIENT;
import static io.onelog.metadata.access.Resource.CLUSTER;
import static io.onelog.metadata.access.Resource.GROUP;
import static io.onelog.metadata.access.Resource.METRICS;
import static io.onelog.metadata.access.Resource.STREAM;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.StreamKind;
import io.onelog.metadata.access.AccessChange;
import io.onelog.metadata.access.AccessControl;
import io.onelog.metadata.access.AccessOperation;
import io.onelog.metadata.access.Resource;
import io.onelog.metadata.access.User;
import io.onelog.stream.record.Slice;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PermissionsTest {
  private static final int READINGS_ID = 1;
  private static final int COMMANDS_ID = 2;
  private static final int CATCH_ALL_ID = 3;

  private final AccessFixture fixture = new AccessFixture();
  private final Permissions device = fixture.connectDevice("d1");

  @Test
  void shouldLetEventsBeReadByRuleAndWrittenByNobody() {
    String topic = "$onelog/presence/d1";
    fixture.addPresenceStream();
    fixture.addStream("status", "{key}/presence/d1");
    fixture.addRule("role:device", READ, STREAM, "status", "#");
    Permissions admin =
        fixture.authorizer.getPermissions(fixture.addUser("root", AccessControl.ADMIN_ROLE));
    assertThat(device.canSubscribe(topic)).isFalse();

    fixture.addRule("role:device", READ, STREAM, "onelog.presence", "{client_id}");

    assertThat(device.canSubscribe(topic)).isTrue();
    assertThat(device.canSubscribe("$onelog/presence/+")).isFalse();
    assertThat(admin.canPublish(topic)).isFalse();
    assertThat(
            admin.canPublish(
                StreamKind.PRESENCE_EVENTS_ID, new Slice().wrap(topic.getBytes(UTF_8))))
        .isFalse();
  }

  @Test
  void shouldLetDeviceUseOnlyItsOwnClientId() {
    assertThat(device.canConnect()).isTrue();
    for (String clientId : List.of("d2", "d10", "d", "")) {
      assertThat(fixture.authorizer.getPermissions(device.getPrincipal(), clientId).canConnect())
          .isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "devices/d1/readings, true",
    "devices/d1/readings/voltage/1, true",
    "devices/d10/readings, false",
    "devices/d/readings, false",
    "devices//readings, false",
    "devices/d1/commands, false",
    "devices/d1/status, false",
    "devices/d2/readings/d1, false",
    "$streams/readings/d1, false",
    "$sessions/d1, false",
    "d1, false"
  })
  void shouldLetDevicePublishOnlyItsOwnReadings(String topic, boolean expected) {
    assertThat(device.canPublish(topic)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "devices/d1/commands, true",
    "devices/d1/commands/#, true",
    "devices/d1/commands/+/x, true",
    "devices/d2/commands, false",
    "devices/+/commands, false",
    "devices/d1/+, false",
    "devices/d1/#, false",
    "+/d1/commands, false",
    "'#', false",
    "devices/d1/readings, false",
    "$streams/commands/d1/#, false",
    "$share/g/devices/d1/commands, false",
    "$share/g, false"
  })
  void shouldLetDeviceSubscribeOnlyToItsOwnCommands(String filter, boolean expected) {
    assertThat(device.canSubscribe(filter)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"+", "#", "a/b", "d2/commands", "$SYS", "%null", "%x612f62", "/"})
  void shouldMatchNoKeyWithClientIdThatIsNotPlainLevel(String clientId) {
    fixture.addRule("role:device", READ, STREAM, "mqtt", "{client_id}/#");
    Permissions permissions = fixture.connectDevice(clientId);

    assertThat(permissions.canConnect()).isTrue();
    assertThat(permissions.canPublish("devices/" + clientId + "/readings")).isFalse();
    assertThat(permissions.canSubscribe("devices/" + clientId + "/commands")).isFalse();
    assertThat(permissions.canReceive("devices/d2/commands")).isFalse();
    assertThat(permissions.canReceive(clientId + "/x")).isFalse();
  }

  @Test
  void shouldCompareAsteriskInClientIdLiterally() {
    Permissions permissions = fixture.connectDevice("d*");

    assertThat(permissions.canReceive("devices/d*/commands")).isTrue();
    assertThat(permissions.canReceive("devices/d2/commands")).isFalse();
  }

  @Test
  void shouldNotReachAnotherStreamThroughRuleForCatchAllStream() {
    fixture.addRule("role:device", READ, STREAM, "mqtt", "{client_id}/#");
    Permissions permissions = fixture.connectDevice("devices");

    assertThat(permissions.canReceive("devices/d2/status")).isTrue();
    assertThat(permissions.canReceive("devices/d2/commands")).isFalse();
    assertThat(permissions.canSubscribe("devices/#")).isFalse();
  }

  @Test
  void shouldStopAllowingTopicsThatLaterStreamTakesOver() {
    fixture.addRule("device:d1", READ, STREAM, "mqtt", "site/#");
    assertThat(device.canSubscribe("site/#")).isTrue();

    fixture.addStream("tariffs", "site/{key}/tariff");

    assertThat(device.canSubscribe("site/#")).isFalse();
    assertThat(device.canReceive("site/7/tariff")).isFalse();
    assertThat(device.canReceive("site/7/weather")).isTrue();
  }

  @Test
  void shouldJudgeDeliveryByStreamThatHoldsTheRecord() {
    Slice topic = new Slice().wrap("devices/d1/commands".getBytes(UTF_8));

    assertThat(device.canReceive(COMMANDS_ID, topic)).isTrue();
    assertThat(device.canReceive(CATCH_ALL_ID, topic)).isFalse();
    fixture.removeStream(COMMANDS_ID);
    assertThat(device.canReceive(COMMANDS_ID, topic)).isFalse();
    assertThat(device.canReceive("devices/d1/commands")).isFalse();
  }

  @Test
  void shouldRequireGroupForSharedSubscription() {
    fixture.addRule("device:d1", READ, GROUP, "pool-{client_id}", "#");

    assertThat(device.canSubscribe("$share/pool-d1/devices/d1/commands")).isTrue();
    assertThat(device.canSubscribe("$share/pool-d1/devices/+/commands")).isFalse();
    assertThat(device.canSubscribe("$share/pool-d2/devices/d1/commands")).isFalse();
  }

  @Test
  void shouldLetConcentratorPublishForKeysWithItsPrefix() {
    fixture.addRule("device:p7", WRITE, STREAM, "readings", "{principal}:*");
    Permissions depot = fixture.connectDevice("p7");

    assertThat(depot.canPublish("devices/p7:1/readings")).isTrue();
    assertThat(depot.canPublish("devices/p7/readings")).isTrue();
    assertThat(depot.canPublish("devices/p77:1/readings")).isFalse();
    assertThat(device.canPublish("devices/d1:1/readings")).isFalse();
  }

  @Test
  void shouldNotOpenWholeStreamWithRuleForSomeKeys() {
    Permissions user = fixture.authorizer.getPermissions(fixture.addUser("u", "device"));

    assertThat(user.isAllowed(WRITE, STREAM, "readings")).isFalse();
    assertThat(user.isAllowed(READ, STREAM, "commands")).isFalse();
    assertThat(user.isAllowedOnAny(WRITE, STREAM)).isFalse();
    assertThat(user.isAllowed(DESCRIBE, STREAM, "readings")).isTrue();
  }

  @Test
  void shouldKeepDevicesApartFromUsersAndAdministrators() {
    fixture.addUser("d1", "admin");
    fixture.addRule("user:d1", READ, STREAM, "*", "#");

    assertThat(device.canSubscribe("#")).isFalse();
  }

  @Test
  void shouldGiveInitialRolesNoPayloadAndNoChange() {
    Permissions viewer = fixture.authorizer.getPermissions(fixture.addUser("v", "viewer"));
    Permissions scraper = fixture.authorizer.getPermissions(fixture.addUser("s", "metrics"));
    List<Resource> hiddenResources = List.of(Resource.ACCESS, Resource.TRANSACTION);

    for (Resource resource : Resource.values()) {
      for (AccessOperation operation : AccessOperation.values()) {
        boolean isMetrics = resource == METRICS && READ.implies(operation);
        assertThat(scraper.isAllowed(operation, resource)).isEqualTo(isMetrics);
        assertThat(viewer.isAllowed(operation, resource))
            .isEqualTo(isMetrics || (operation == DESCRIBE && !hiddenResources.contains(resource)));
      }
    }
  }

  @Test
  void shouldFollowChangesOfRolesAndRevokeOnChangeOfLogin() {
    Permissions permissions = fixture.authorizer.getPermissions(fixture.addUser("u"));
    assertThat(permissions.isAllowed(MANAGE, CLUSTER)).isFalse();

    User user = fixture.getUser("u");
    fixture.changeAccess(new AccessChange.UpdateUser(user, user.withRoles(List.of("admin"))));
    assertThat(permissions.isAllowed(MANAGE, CLUSTER)).isTrue();
    assertThat(permissions.isRevoked()).isFalse();

    user = fixture.getUser("u");
    fixture.changeAccess(
        new AccessChange.UpdateUser(user, user.withLogin(new User.Login(List.of(), true))));
    assertThat(permissions.isRevoked()).isTrue();
    assertThat(permissions.isAllowed(MANAGE, CLUSTER)).isFalse();
  }

  @Test
  void shouldKeepUserRevokedWhenNamesakeIsCreated() {
    Permissions permissions = fixture.authorizer.getPermissions(fixture.addUser("u"));

    fixture.changeAccess(new AccessChange.DeleteUser("u"));
    fixture.addUser("u", "admin");

    assertThat(permissions.isRevoked()).isTrue();
    assertThat(permissions.isAllowed(WRITE, CLIENT, "x")).isFalse();
  }

  @Test
  void shouldDenyEverythingBeforeNodeHasMetadata() {
    Authorizer authorizer = new Authorizer(new MutableMetadataView());

    assertThat(authorizer.getPermissions(new Principal.Device("d1"), "d1").canConnect()).isFalse();
    assertThat(authorizer.getPermissions(Principal.ANONYMOUS, "d1").canConnect()).isTrue();
  }

  @Test
  void shouldAnnounceOnlyImagesThatMayChangeAnAnswer() {
    List<Long> announcedVersions = new ArrayList<>();
    fixture.authorizer.addChangeListener(
        () -> announcedVersions.add(fixture.view.getMetadata().getVersion()));

    fixture.publishUnchangedImage();
    fixture.addUser("u");
    fixture.addStream("orders", "orders/{key}");

    assertThat(announcedVersions).containsExactly(3L, 4L);
  }

  @Test
  void shouldCheckPublishWithoutAllocation() {
    int checkCount = 100_000;
    Slice topic = new Slice().wrap("devices/d1/readings".getBytes(UTF_8));
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    boolean isAllowed = device.canPublish(READINGS_ID, topic);

    long startBytes = threads.getCurrentThreadAllocatedBytes();
    for (int i = 0; i < checkCount; i++) {
      isAllowed &= device.canPublish(READINGS_ID, topic);
    }
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

    assertThat(isAllowed).isTrue();
    assertThat(allocatedBytes).isLessThan(checkCount);
  }
}
