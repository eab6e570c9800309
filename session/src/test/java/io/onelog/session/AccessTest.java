package io.onelog.session;

import static io.onelog.metadata.access.AccessOperation.READ;
import static io.onelog.metadata.access.AccessOperation.WRITE;
import static io.onelog.session.testing.SessionCluster.createMessage;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.access.AccessChange;
import io.onelog.metadata.access.AccessRule;
import io.onelog.metadata.access.Resource;
import io.onelog.metadata.access.Subject;
import io.onelog.metadata.access.User;
import io.onelog.security.Principal;
import io.onelog.session.server.shard.leader.SessionShard;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.SessionCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AccessTest {
  private static final String COMMAND_TOPIC = "devices/d1/commands";
  private static final String SHARED_FILTER = "$share/g/devices/+/readings";
  private static final Subject DEVICES = Subject.forRole("device");
  private static final List<AccessRule> COMMAND_RULES =
      List.of(new AccessRule(DEVICES, READ, Resource.STREAM, "commands", "{client_id}"));

  private final SessionCluster cluster = new SessionCluster();
  private final Device device = createDevice("d1");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#",
        "+/+/+",
        "devices/#",
        "devices/+/commands",
        "devices/d2/commands",
        "devices/d1/+",
        "$streams/commands/#",
        "$share/g/devices/d2/commands",
        "$share/g/devices/d1/commands"
      })
  void shouldRefuseFilterAndGrantTheRestOfThePacket(String filter) {
    cluster.publishRetained("devices/d2/commands", 1, "retained for d2");
    List<SubscribeResult> results =
        device.connect(0).subscribe(Subscription.of(filter, 1), Subscription.of(COMMAND_TOPIC, 1));
    cluster.publish("devices/d2/commands", 1, "for d2");
    cluster.publish(COMMAND_TOPIC, 1, "for d1");
    cluster.settle();

    assertThat(results).containsExactly(SubscribeResult.NOT_AUTHORIZED, SubscribeResult.GRANTED);
    assertThat(device.payloads).containsExactly("for d1");
  }

  @Test
  void shouldSuspendSubscriptionWhileItsRuleIsRemoved() {
    device.connect(0).subscribe(COMMAND_TOPIC, 1);
    cluster.changeAccess(new AccessChange.RemoveRules(COMMAND_RULES));
    cluster.publish(COMMAND_TOPIC, 1, "denied");
    cluster.settle();
    assertThat(device.payloads).as("deliveries without a read rule").isEmpty();
    cluster.changeAccess(new AccessChange.AddRules(COMMAND_RULES));
    cluster.publish(COMMAND_TOPIC, 1, "allowed");
    cluster.settle();

    assertThat(device.payloads).containsExactly("denied", "allowed");
    assertThat(cluster.getCount("onelog.session.messages.dropped", "reason", "not-authorized"))
        .isZero();
  }

  @Test
  void shouldFilterInboxOfSessionFromBeforeAuthentication() {
    new Device(cluster, "d1").connect(0).subscribe("devices/+/commands", 1).disconnect();
    cluster.publish("devices/d2/commands", 1, "for d2");
    cluster.publish(COMMAND_TOPIC, 1, "for d1");
    cluster.settle();

    assertThat(device.connect(1).session.sessionPresent()).isTrue();
    cluster.settle();
    assertThat(device.payloads).containsExactly("for d1");
  }

  @Test
  void shouldRepeatStartedExchangeOnlyOnceItIsAllowedAgain() {
    device.acknowledging = false;
    device.connect(0).subscribe(COMMAND_TOPIC, 2);
    cluster.publish(COMMAND_TOPIC, 2, "started");
    cluster.settle();
    device.disconnect();
    cluster.changeAccess(new AccessChange.RemoveRules(COMMAND_RULES));
    device.connect(1);
    cluster.settle();

    assertThat(device.deliveries).hasSize(1);
    assertThat(device.releases).as("PUBREL of a message that may not have arrived").isEmpty();

    cluster.changeAccess(new AccessChange.AddRules(COMMAND_RULES));
    cluster.runForSeconds(2);
    assertThat(device.deliveries)
        .hasSize(2)
        .extracting(Delivery::packetId)
        .containsOnly(device.deliveries.getFirst().packetId());
  }

  @Test
  void shouldDiscardWillThatIsNoLongerAllowed() {
    device.will = new Will(createMessage("devices/d1/readings/status", 1, "offline"), 0);
    device.connect(0);
    cluster.changeAccess(
        new AccessChange.RemoveRules(
            List.of(new AccessRule(DEVICES, WRITE, Resource.STREAM, "readings", "{client_id}"))));
    device.dropConnection();
    cluster.settle();

    assertThat(cluster.getStreams().getPublishedWills()).isEmpty();
    assertThat(cluster.getCount("onelog.session.wills.unauthorized")).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldRefuseSessionOfAnotherPrincipalAlsoAfterFailover(boolean cleanStart) {
    device.connect(0);
    Device service = createUser("billing", "s1").connect(0);
    for (int count = 0; count < SessionCluster.STORAGE_NODE_COUNT; count++) {
      cluster.failOver(cluster.getSessionShard("d1"), 0);
      cluster.failOver(cluster.getSessionShard("s1"), 0);
      cluster.settle();
    }

    for (Device other :
        List.of(createUser("d1", "d1"), createUser("dispatch", "s1"), createDevice("s1"))) {
      other.cleanStart = cleanStart;
      assertThat(other.connect(1).closeReason).isEqualTo(CloseReason.FOREIGN_CLIENT_ID);
    }
    assertThat(device.closeReason).isNull();
    assertThat(service.closeReason).isNull();
  }

  @Test
  void shouldReserveClientIdThatHasDevicePassword() {
    cluster.changeCredentials(CredentialChange.ofPassword("d1", new byte[] {1}));

    assertThat(createUser("billing", "d1").connect(0).closeReason)
        .isEqualTo(CloseReason.FOREIGN_CLIENT_ID);
  }

  @Test
  void shouldKeepMessagesOfUserWhoseLoginChanges() {
    Device service = createUser("billing", "s1").connect(0).subscribe("devices/+/readings", 1);
    User user = getUser("billing");
    cluster.changeAccess(
        new AccessChange.UpdateUser(user, user.withLogin(new User.Login(List.of(), false))));
    cluster.publish("devices/d1/readings", 1, "kept");
    cluster.settle();
    assertThat(service.closeReason).isEqualTo(CloseReason.ACCESS_CHANGED);
    assertThat(service.connect(0).closeReason).isEqualTo(CloseReason.SERVER_BUSY);
    assertThat(service.payloads).isEmpty();

    service.login = new Login(new Principal.AuthenticatedUser(getUser("billing")), null);
    service.connect(0);
    cluster.settle();
    assertThat(service.payloads).containsExactly("kept");
  }

  @Test
  void shouldLeaveMessagesOfRefusedMemberToItsGroup() {
    Device refused = createUser("billing", "s1");
    refused.connect(0).subscribe(SHARED_FILTER, 1);
    refused.handle.setWritable(false);
    cluster.publish("devices/d1/readings", 1, "leased");
    cluster.settle();
    cluster.changeAccess(new AccessChange.RemoveRules(List.of(createGroupRule("billing"))));
    refused.handle.setWritable(true);
    cluster.settle();
    assertThat(refused.closeReason).isEqualTo(CloseReason.ACCESS_CHANGED);

    refused.connect(0);
    Device allowed = createUser("archive", "s2").connect(1).subscribe(SHARED_FILTER, 1);
    cluster.publish("devices/d1/readings", 1, "second");
    cluster.publish("devices/d1/readings", 1, "third");
    cluster.runForSeconds(3);
    assertThat(allowed.payloads).containsExactly("leased", "second", "third");
    assertThat(refused.payloads).isEmpty();
    assertThat(refused.closeReason).isNull();

    allowed.disconnect();
    cluster.changeAccess(new AccessChange.AddRules(List.of(createGroupRule("billing"))));
    cluster.publish("devices/d1/readings", 1, "fourth");
    cluster.runForSeconds(3);
    assertThat(refused.payloads).containsExactly("fourth");
  }

  @Test
  void shouldRefuseNoFilterByStaleRules() {
    cluster.changeAccess(new AccessChange.RemoveRules(COMMAND_RULES));
    device.connect(0);
    cluster.setStaleNode(cluster.getSessionShard("d1").getLeaderId());
    cluster.changeAccess(new AccessChange.AddRules(COMMAND_RULES));
    List<SubscribeResult> results = new ArrayList<>();

    device.handle.subscribe(List.of(Subscription.of(COMMAND_TOPIC, 1)), results::addAll);
    cluster.runForSeconds(2);
    cluster.setStaleNode(-1);
    cluster.runForSeconds(2);

    assertThat(results).containsExactly(SubscribeResult.GRANTED);
  }

  @Test
  void shouldDisconnectMemberWhoseFilterReachesNewStreamWithoutRule() {
    Device member = createUser("dashboard", "s1");
    cluster.changeAccess(
        new AccessChange.AddRules(
            List.of(
                new AccessRule(Subject.parse("user:dashboard"), READ, Resource.STREAM, "mqtt"))));
    member.connect(0).subscribe("$share/g/site/#", 1);

    cluster.createStream(4, "doors", "site/{key}/door");
    cluster.runForSeconds(3);

    assertThat(member.closeReason).isEqualTo(CloseReason.ACCESS_CHANGED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldPublishWillAfterLoginChangeUnlessUserIsDeleted(boolean isDeleted) {
    Device service = createUser("dispatch", "s1");
    cluster.changeAccess(
        new AccessChange.AddRules(
            List.of(
                new AccessRule(Subject.parse("user:dispatch"), WRITE, Resource.STREAM, "mqtt"))));
    service.will = new Will(createMessage("status/s1", 1, "offline"), 0);
    service.connect(0);
    User user = getUser("dispatch");
    User.Login login = new User.Login(List.of(), false);

    cluster.changeAccess(
        isDeleted
            ? new AccessChange.DeleteUser(user.name())
            : new AccessChange.UpdateUser(
                user, new User(user.name(), user.roles(), login, user.quota(), 0)));
    service.dropConnection();
    cluster.settle();

    assertThat(cluster.getStreams().getPublishedWills()).hasSize(isDeleted ? 0 : 1);
  }

  @Test
  void shouldNotResumeSessionOfDeletedUserWhoseNameIsReused() {
    createUser("dispatch", "s1").connect(0).subscribe("devices/+/readings", 1).disconnect();
    cluster.publish("devices/d1/readings", 1, "for the deleted user");
    cluster.settle();
    cluster.changeAccess(new AccessChange.DeleteUser("dispatch"));

    Device successor = createUser("dispatch", "s1").connect(0);
    cluster.settle();

    assertThat(successor.payloads).isEmpty();
    assertThat(successor.session.sessionPresent()).isFalse();
    successor.disconnect();
    assertThat(successor.connect(0).session.sessionPresent()).isTrue();
  }

  @Test
  void shouldDiscardDelayedWillOfDeletedUserWhoseNameIsReused() {
    Device service = createUser("dispatch", "s1");
    AccessChange grant =
        new AccessChange.AddRules(
            List.of(
                new AccessRule(Subject.parse("user:dispatch"), WRITE, Resource.STREAM, "mqtt")));
    cluster.changeAccess(grant);
    service.will = new Will(createMessage("status/s1", 1, "offline"), 20);
    service.connect(0);

    cluster.changeAccess(new AccessChange.DeleteUser("dispatch"));
    service.dropConnection();
    createUser("dispatch", "s2");
    cluster.changeAccess(grant);
    cluster.runForSeconds(30);

    assertThat(cluster.getStreams().getPublishedWills()).isEmpty();
  }

  @Test
  void shouldReportDueWillUnderRemovedRuleUntilItIsStored() {
    cluster.getStreams().setWillsBlocked(true);
    device.will = new Will(createMessage("devices/d1/readings/status", 1, "offline"), 0);
    device.connect(0).dropConnection();
    cluster.settle();

    cluster.changeAccess(
        new AccessChange.RemoveRules(
            List.of(new AccessRule(DEVICES, WRITE, Resource.STREAM, "readings", "{client_id}"))));
    cluster.settle();
    SessionShard shard = (SessionShard) cluster.getSessionShard("d1").getLeaderStateMachine();
    assertThat(requireNonNull(shard.getAdministration()).hasDueWillsUnderOlderAccess()).isTrue();

    cluster.getStreams().setWillsBlocked(false);
    cluster.settle();

    assertThat(cluster.getStreams().getPublishedWills()).hasSize(1);
    assertThat(requireNonNull(shard.getAdministration()).hasDueWillsUnderOlderAccess()).isFalse();
  }

  @Test
  void shouldPublishWillThatOnlyStaleMetadataDenies() {
    List<AccessRule> rules =
        List.of(new AccessRule(DEVICES, WRITE, Resource.STREAM, "readings", "{client_id}"));
    device.will = new Will(createMessage("devices/d1/readings/status", 1, "offline"), 0);
    device.connect(0);
    cluster.changeAccess(new AccessChange.RemoveRules(rules));
    cluster.setStaleNode(cluster.getSessionShard("d1").getLeaderId());
    cluster.changeAccess(new AccessChange.AddRules(rules));

    device.dropConnection();
    cluster.settle();
    cluster.setStaleNode(-1);
    cluster.runForSeconds(5);

    List<String> wills = cluster.getStreams().getPublishedWills();
    assertThat(wills).containsExactly("offline");
  }

  private Device createDevice(String clientId) {
    Device created = new Device(cluster, clientId);
    created.login = new Login(new Principal.Device(clientId), null);
    return created;
  }

  /** Creates a user that may read every reading, also in the group {@code g}. */
  private Device createUser(String name, String clientId) {
    cluster.changeAccess(
        new AccessChange.CreateUser(
            new User(name, List.of(), new User.Login(List.of(), true), User.Quota.UNLIMITED, 0)));
    Subject subject = new Subject(Subject.Kind.USER, name);
    cluster.changeAccess(
        new AccessChange.AddRules(
            List.of(
                new AccessRule(subject, READ, Resource.STREAM, "readings"),
                createGroupRule(name))));
    Device created = new Device(cluster, clientId);
    created.login = new Login(new Principal.AuthenticatedUser(getUser(name)), null);
    return created;
  }

  private User getUser(String name) {
    return cluster.getMetadata().getAccessControl().getUser(name);
  }

  private static AccessRule createGroupRule(String userName) {
    return new AccessRule(new Subject(Subject.Kind.USER, userName), READ, Resource.GROUP, "g");
  }
}
