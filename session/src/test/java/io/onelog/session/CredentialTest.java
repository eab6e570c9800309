package io.onelog.session;

import static io.onelog.session.CredentialChange.Kind.DELETE;
import static io.onelog.session.CredentialChange.Kind.RESTORE;
import static io.onelog.session.CredentialChange.Kind.REVOKE;
import static io.onelog.session.testing.SessionCluster.createMessage;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.security.Principal;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialTest {
  private static final String COMMAND_TOPIC = "devices/d1/commands";

  private final SessionCluster cluster = new SessionCluster();
  private final InMemoryShard shard = cluster.getSessionShard("d1");
  private final List<String> wills = cluster.getStreams().getPublishedWills();
  private final Device device = createDevice("d1", "first");

  @BeforeEach
  void setFirstPassword() {
    cluster.changeCredentials(createPasswordChange("d1", "first"));
    device.will = new Will(createMessage("devices/d1/readings/status", 1, "offline"), 0);
  }

  @Test
  void shouldRefuseWrongPasswordWithoutWritingOrDisturbingTheSession() {
    device.connect(0).subscribe(COMMAND_TOPIC, 1);
    cluster.settle();
    int entryCount = shard.getEntryCount();
    Device other = createDevice("d1", "wrong");
    other.cleanStart = true;

    assertThat(other.connect(1).closeReason).isEqualTo(CloseReason.BAD_PASSWORD);
    assertThat(createDevice("d2", "first").connect(1).closeReason)
        .isEqualTo(CloseReason.BAD_PASSWORD);
    assertThat(shard.getEntryCount()).isEqualTo(entryCount);
    cluster.publish(COMMAND_TOPIC, 1, "on");
    cluster.settle();
    assertThat(device.payloads).containsExactly("on");
    assertThat(wills).isEmpty();
  }

  @Test
  void shouldReportDenialOfGatewayOnlyAfterRightPassword() {
    Principal principal = new Principal.Device("d1");
    Device other = createDevice("d1", "wrong");
    other.login = new Login(principal, "wrong".getBytes(UTF_8), CloseReason.WILL_NOT_AUTHORIZED);
    device.login = new Login(principal, "first".getBytes(UTF_8), CloseReason.WILL_NOT_AUTHORIZED);

    assertThat(other.connect(0).closeReason).isEqualTo(CloseReason.BAD_PASSWORD);
    assertThat(device.connect(0).closeReason).isEqualTo(CloseReason.WILL_NOT_AUTHORIZED);
    assertThat(wills).isEmpty();
  }

  @Test
  void shouldKeepConnectionWhenPasswordChanges() {
    device.connect(0);
    cluster.changeCredentials(createPasswordChange("d1", "second"));
    cluster.failOver(shard, 0);
    cluster.settle();

    assertThat(device.closeReason).isNull();
    assertThat(createDevice("d1", "first").connect(1).closeReason)
        .isEqualTo(CloseReason.BAD_PASSWORD);
    assertThat(createDevice("d1", "second").connect(1).session.sessionPresent()).isTrue();
  }

  @Test
  void shouldKeepImportedPasswordsThroughSnapshotsAndCountRepetitionAsUnchanged() {
    CredentialChange[] changes =
        IntStream.range(0, 500)
            .mapToObj(index -> createPasswordChange("m" + index, "p" + index))
            .toArray(CredentialChange[]::new);
    assertThat(cluster.changeCredentials(changes).changedCount()).isEqualTo(500);
    for (int count = 0; count < SessionCluster.STORAGE_NODE_COUNT; count++) {
      cluster.failOver(shard, 0);
      cluster.settle();
    }

    assertThat(cluster.changeCredentials(changes)).isEqualTo(CredentialOutcome.NONE);
    assertThat(device.connect(0).session).isNotNull();
  }

  @Test
  void shouldDisconnectRevokedDeviceWithoutWillAndResumeItAfterRestore() {
    device.connect(0).subscribe(COMMAND_TOPIC, 1);

    assertThat(changeDevice(REVOKE)).isEqualTo(new CredentialOutcome(1, 1, 1));
    assertThat(device.closeReason).isEqualTo(CloseReason.REVOKED);
    cluster.publish(COMMAND_TOPIC, 1, "pending");
    assertThat(device.connect(1).closeReason).isEqualTo(CloseReason.REVOKED);

    changeDevice(RESTORE);
    assertThat(device.connect(1).session.sessionPresent()).isTrue();
    cluster.settle();
    assertThat(device.payloads).containsExactly("pending");
    assertThat(wills).isEmpty();
  }

  @Test
  void shouldRefuseRevokedDeviceThatTheGatewayHasVerified() {
    changeDevice(REVOKE);
    changeDevice(DELETE);
    cluster.changeCredentials(createPasswordChange("d1", "second"));
    device.login = new Login(new Principal.Device("d1"), null);

    assertThat(device.connect(0).closeReason).isEqualTo(CloseReason.REVOKED);
  }

  @Test
  void shouldDiscardDelayedWillAndStillExpireTheSession() {
    device.will = new Will(device.will.message(), 30);
    device.expirySeconds = 60;
    device.connect(0).dropConnection();
    cluster.settle();
    changeDevice(REVOKE);
    cluster.runForSeconds(70);

    assertThat(wills).isEmpty();
    assertThat(cluster.getCount("onelog.session.expired")).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void shouldRevokeWhetherOrNotFailoverKeepsTheEntry(int keptCount) {
    device.connect(0);
    cluster.settle();
    shard.setCommitsHeld(true);
    List<CredentialOutcome> outcomes = new ArrayList<>();
    cluster.startCredentialChanges(List.of(CredentialChange.of(REVOKE, "d1")), outcomes::add);
    cluster.settle();
    assertThat(outcomes).isEmpty();

    cluster.failOver(shard, keptCount);
    cluster.runForSeconds(30);

    assertThat(outcomes).singleElement().extracting(CredentialOutcome::revokedCount).isEqualTo(1);
    assertThat(device.closeReason).isEqualTo(CloseReason.REVOKED);
    assertThat(wills).isEmpty();
  }

  @Test
  void shouldDisconnectDeviceWhoseGatewayMissedTheRevocation() {
    device.connect(0);
    cluster.getGateway(0).getProcess().pause();
    cluster.runForSeconds(6);
    changeDevice(REVOKE);
    cluster.failOver(shard, 0);
    cluster.getGateway(0).getProcess().resume();
    cluster.runForSeconds(30);

    assertThat(device.closeReason).isEqualTo(CloseReason.REVOKED);
    assertThat(wills).isEmpty();
  }

  @Test
  void shouldDeletePasswordAndSession() {
    device.connect(0);
    changeDevice(DELETE);

    assertThat(device.closeReason).isEqualTo(CloseReason.REVOKED);
    assertThat(device.connect(0).closeReason).isEqualTo(CloseReason.BAD_PASSWORD);
    cluster.changeCredentials(createPasswordChange("d1", "first"));
    assertThat(device.connect(0).session.sessionPresent()).isFalse();
    assertThat(wills).isEmpty();
  }

  @Test
  void shouldTimeOutWhileShardIsNotWritable() {
    shard.setWritable(false);
    assertThat(changeDevice(REVOKE)).isNull();

    shard.setWritable(true);
    assertThat(changeDevice(RESTORE)).isEqualTo(CredentialOutcome.NONE);
  }

  @Test
  void shouldIgnoreRequestThatArrivesAfterLaterOne() {
    cluster.sendCredentialRequest("d1", 1, CredentialChange.of(REVOKE, "d1"));
    cluster.sendCredentialRequest("d1", 1, CredentialChange.of(RESTORE, "d1"));

    assertThat(device.connect(0).closeReason).isEqualTo(CloseReason.REVOKED);
    assertThat(changeDevice(RESTORE).changedCount()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"REVOKE, 0", "REVOKE, 60", "DELETE, 0", "DELETE, 60"})
  void shouldDiscardDueWillThatWaitsForItsShard(CredentialChange.Kind kind, int expirySeconds) {
    cluster.getStreams().setWillsBlocked(true);
    device.expirySeconds = expirySeconds;
    device.connect(0).dropConnection();
    cluster.settle();

    changeDevice(kind);
    cluster.getStreams().setWillsBlocked(false);
    cluster.settle();

    assertThat(wills).isEmpty();
    assertThat(cluster.getStreams().getOpenSessions()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 10, 15, 20, 25, 30, 35, 40, 45})
  void shouldPublishNoWillAfterRevocationIsConfirmed(int revocationDelayMs) {
    device.connect(0).dropConnection();
    cluster.getSimulator().runFor(Duration.ofMillis(revocationDelayMs));
    List<Integer> willCounts = new ArrayList<>();

    cluster.startCredentialChanges(
        List.of(CredentialChange.of(REVOKE, "d1")), _ -> willCounts.add(wills.size()));
    cluster.runForSeconds(1);

    assertThat(willCounts).containsExactly(wills.size());
  }

  private CredentialOutcome changeDevice(CredentialChange.Kind kind) {
    return cluster.changeCredentials(CredentialChange.of(kind, "d1"));
  }

  private Device createDevice(String clientId, String password) {
    Device created = new Device(cluster, clientId);
    created.login = new Login(new Principal.Device(clientId), password.getBytes(UTF_8));
    return created;
  }

  private static CredentialChange createPasswordChange(String clientId, String password) {
    return CredentialChange.ofPassword(clientId, password.getBytes(UTF_8));
  }
}
