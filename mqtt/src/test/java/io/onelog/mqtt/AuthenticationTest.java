package io.onelog.mqtt;

import static io.onelog.metadata.access.AccessOperation.WRITE;
import static io.onelog.mqtt.GatewayFixture.createLogin;
import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_5;
import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.OctetSequenceKey;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.access.AccessChange;
import io.onelog.metadata.access.AccessRule;
import io.onelog.metadata.access.Resource;
import io.onelog.metadata.access.Subject;
import io.onelog.metadata.access.User;
import io.onelog.mqtt.codec.ProtocolVersion;
import io.onelog.security.Principal;
import io.onelog.security.Scram;
import io.onelog.security.device.JwtConfig;
import io.onelog.security.device.PasswordDigester;
import io.onelog.session.CloseReason;
import io.onelog.stream.client.PublishOutcome;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuthenticationTest {
  private static final String PASSWORD = "0123456789abcdef";
  private static final String OWN_TOPIC = "devices/d42/readings";
  private static final String OTHER_TOPIC = "devices/d43/readings";
  private static final OctetSequenceKey KEY =
      new OctetSequenceKey.Builder(new byte[32]).algorithm(JWSAlgorithm.HS256).build();

  private GatewayFixture fixture;
  private Path keysFile;

  @BeforeEach
  void startGateway(@TempDir Path directory) throws IOException {
    keysFile = Files.writeString(directory.resolve("keys"), new JWKSet(KEY).toString(false));
    fixture = new GatewayFixture(GatewayFixture.CONFIG, true, new JwtConfig(keysFile, "i", "a"));
  }

  @ParameterizedTest
  @CsvSource({"MQTT_5, 0x87", "MQTT_3_1_1, 0x05"})
  void shouldRefuseMissingCredentialsWithoutAskingTheShard(ProtocolVersion version, String code) {
    assertThat(fixture.sendConnect(version, "d42").takeEvents())
        .containsExactly("CONNACK " + code, "closed");
    assertThat(fixture.sessions).isEmpty();
    assertThat(fixture.getCount("connections.closed", "cause", "no_credentials")).isOne();
  }

  @ParameterizedTest
  @CsvSource({
    "MQTT_5, BAD_PASSWORD, 0x86, bad_device_password",
    "MQTT_5, WILL_NOT_AUTHORIZED, 0x87, will_not_authorized",
    "MQTT_3_1_1, WILL_NOT_AUTHORIZED, 0x05, will_not_authorized"
  })
  void shouldRefuseForeignWillOnlyAfterPasswordCheck(
      ProtocolVersion version, CloseReason reason, String code, String cause) {
    TestClient withWill = fixture.openSocket(version);
    withWill.send(
        createLogin(version, "d42", "d42", PASSWORD)
            .willFlag(true)
            .willTopic(OTHER_TOPIC)
            .willMessage(new byte[1])
            .build());

    assertThat(withWill.takeEvents()).isEmpty();
    assertThat(fixture.getSession().options.login().denial())
        .isEqualTo(CloseReason.WILL_NOT_AUTHORIZED);
    fixture.getSession().listener.onClosed(reason);
    fixture.advanceSeconds(1);

    assertThat(withWill.takeEvents()).containsExactly("CONNACK " + code, "closed");
    assertThat(fixture.getCount("connections.closed", "cause", cause)).isOne();
  }

  @ParameterizedTest
  @CsvSource({
    "MQTT_5, BAD_PASSWORD, 0x86",
    "MQTT_3_1_1, BAD_PASSWORD, 0x04",
    "MQTT_5, REVOKED, 0x87",
    "MQTT_3_1_1, FOREIGN_CLIENT_ID, 0x05"
  })
  void shouldSendDigestToShardAndDropPublishBehindRefusedConnect(
      ProtocolVersion version, CloseReason reason, String code) {
    TestClient client = sendLogin(version, "d42", "d43", PASSWORD);
    client.publish(OWN_TOPIC, 1, 1);
    fixture.getSession().listener.onClosed(reason);
    fixture.advanceSeconds(1);

    assertThat(fixture.getSession().options.login().passwordDigest())
        .isEqualTo(PasswordDigester.WITHOUT_PEPPER.digestPassword("d42", PASSWORD.getBytes(UTF_8)));
    assertThat(client.takeEvents()).containsExactly("CONNACK " + code, "closed");
    assertThat(fixture.publisher.writes).isEmpty();
  }

  @Test
  void shouldAskForRetryOfLoginThatNewerMetadataMayAllow() {
    fixture.isMetadataUpToDate = false;
    TestClient client = sendLogin(MQTT_5, "billing-1", "billing", PASSWORD);
    fixture.isMetadataUpToDate = true;

    fixture.getSession().listener.onClosed(CloseReason.BAD_PASSWORD);
    fixture.advanceSeconds(1);

    assertThat(client.takeEvents()).containsExactly("closed");
  }

  @Test
  void shouldHoldDeniedPublishUntilRulesAreUpToDate() {
    TestClient client = connectDevice(MQTT_5);
    fixture.isMetadataUpToDate = false;
    client.publish(OTHER_TOPIC, 1, 1);
    fixture.advanceSeconds(3);
    assertThat(client.takeEvents()).isEmpty();

    fixture.changeAccess(
        new AccessChange.AddRules(
            List.of(
                new AccessRule(Subject.forRole("device"), WRITE, Resource.STREAM, "readings"))));
    fixture.advanceSeconds(1);

    assertThat(fixture.publisher.getTopics()).containsExactly(OTHER_TOPIC);
  }

  @Test
  void shouldCloseRetriablyIfRulesStayStale() {
    TestClient client = connectDevice(MQTT_5);
    fixture.isMetadataUpToDate = false;

    client.publish(OTHER_TOPIC, 1, 1);
    fixture.advanceSeconds(35);

    assertThat(client.takeEvents()).containsExactly("DISCONNECT 0x89", "closed");
  }

  @Test
  void shouldAskForRetryBeforeMetadataArrives() {
    fixture.metadata.publish(ClusterMetadata.EMPTY);

    assertThat(sendLogin(MQTT_5, "d42", "d42", PASSWORD).takeEvents()).containsExactly("closed");
  }

  @Test
  void shouldReportConnectThatAwaitsItsTokenCheckUntilItIsAnswered() throws JOSEException {
    TestClient client = sendLogin(MQTT_5, "d42", "jwt", signToken().serialize());
    assertThat(fixture.queuedClientIds).containsExactly("d42");

    client.closeSocket();
    fixture.advanceSeconds(1);

    assertThat(fixture.queuedClientIds).isEmpty();
  }

  @Test
  void shouldAcceptTokenOfClientIdUntilItExpires() throws JOSEException {
    SignedJWT token = signToken();
    TestClient refused = sendLogin(MQTT_5, "d43", "d42", token.serialize());
    assertThat(refused.takeEvents()).as("events before the refusal delay").isEmpty();
    fixture.advanceSeconds(1);
    assertThat(refused.takeEvents()).containsExactly("CONNACK 0x86", "closed");
    assertThat(fixture.getCount("tokens.refused", "reason", "wrong_subject")).isOne();

    TestClient client =
        fixture.connect(MQTT_5, createLogin(MQTT_5, "d42", "jwt", token.serialize()).build());
    assertThat(fixture.getSession().options.login().principal())
        .isEqualTo(new Principal.Device("d42"));
    fixture.advanceSeconds(85);
    assertThat(client.takeEvents()).isEmpty();
    fixture.advanceSeconds(10);
    assertThat(client.takeEvents()).containsExactly("DISCONNECT 0xA0", "closed");
  }

  @ParameterizedTest
  @CsvSource({"d42, 1", "d43, 0"})
  void shouldAnnouncePipelinedConnectUnlessTokenIsRefused(String clientId, int announcementCount)
      throws JOSEException {
    TestClient client = fixture.openSocket(MQTT_5);
    client.socket.write(
        client.codec.encode(createLogin(MQTT_5, clientId, "jwt", signToken().serialize()).build()));

    client.publish(OWN_TOPIC, 0, 0);

    assertThat(fixture.announcedClientIds).hasSize(announcementCount);
  }

  @Test
  void shouldCloseConnectionWhoseKeyIsRemovedButNotWhileFileIsInvalid() throws Exception {
    TestClient client =
        fixture.connect(MQTT_5, createLogin(MQTT_5, "d42", "jwt", signToken().serialize()).build());
    Files.writeString(keysFile, "{");
    fixture.advanceSeconds(10);
    assertThat(client.takeEvents()).isEmpty();

    Files.writeString(keysFile, "{\"keys\": []}");
    fixture.advanceSeconds(3);
    assertThat(client.takeEvents()).containsExactly("DISCONNECT 0xA0", "closed");
  }

  private SignedJWT signToken() throws JOSEException {
    SignedJWT token =
        new SignedJWT(
            new JWSHeader(JWSAlgorithm.HS256),
            new JWTClaimsSet.Builder()
                .issuer("i")
                .audience("a")
                .subject("d42")
                .claim("exp", fixture.process.getClock().getTimeMillis() / 1000 + 30)
                .build());
    token.sign(new MACSigner(KEY));
    return token;
  }

  /** The gateway admits two CONNECTs at a time. */
  @Test
  void shouldAdmitDeviceWhileUsersPasswordsWaitForTheirHash() {
    User.Login login = new User.Login(Scram.hashPassword(PASSWORD, new Random(1)), false);
    fixture.changeAccess(
        new AccessChange.CreateUser(
            new User("billing", List.of("admin"), login, User.Quota.UNLIMITED, 0)));
    List<Runnable> hashes = new ArrayList<>();
    fixture.hashWorkers = hashes::add;
    sendLogin(MQTT_5, "billing-1", "billing", PASSWORD);
    sendLogin(MQTT_5, "billing-2", "billing", PASSWORD);

    sendLogin(MQTT_5, "d42", "d42", PASSWORD);

    assertThat(fixture.sessions).hasSize(1);
    hashes.getFirst().run();
    fixture.advanceSeconds(1);
    assertThat(fixture.sessions).hasSize(3);
  }

  @Test
  void shouldAnswerFloodAtUsersNameLikeFloodAtUnknownName() {
    fixture = new GatewayFixture(MqttConfig.DEFAULT, true, null);
    User.Login login = new User.Login(Scram.hashPassword(PASSWORD, new Random(1)), false);
    fixture.changeAccess(
        new AccessChange.CreateUser(
            new User("billing", List.of(), login, User.Quota.UNLIMITED, 0)));

    List<List<String>> userEvents = sendWrongPasswords("billing");
    List<List<String>> unknownEvents = sendWrongPasswords("unknown");

    assertThat(unknownEvents).contains(List.of("CONNACK 0x86", "closed"));
    expectFailure(
        "wrong-passwords-block-logins", () -> assertThat(userEvents).isEqualTo(unknownEvents));
  }

  /** Returns each client's events after 70 guesses have arrived faster than they are hashed. */
  private List<List<String>> sendWrongPasswords(String userName) {
    List<Runnable> hashes = new ArrayList<>();
    fixture.hashWorkers = hashes::add;
    List<TestClient> clients = new ArrayList<>();
    while (clients.size() < 70) {
      int sessionCount = fixture.sessions.size();
      clients.add(sendLogin(MQTT_5, userName + clients.size(), userName, "guess" + clients.size()));
      if (fixture.sessions.size() > sessionCount) {
        fixture.getSession().listener.onClosed(CloseReason.BAD_PASSWORD);
      }
    }
    fixture.hashWorkers = Runnable::run;
    hashes.forEach(Runnable::run);
    fixture.advanceSeconds(2);
    return clients.stream().map(TestClient::takeEvents).toList();
  }

  @Test
  void shouldLimitUserToItsClientIdsAndDisconnectItWhenDeleted() {
    User.Login login = new User.Login(Scram.hashPassword(PASSWORD, new Random(1)), false);
    fixture.changeAccess(
        new AccessChange.CreateUser(
            new User("billing", List.of(), login, User.Quota.UNLIMITED, 0)));
    fixture.changeAccess(
        new AccessChange.AddRules(
            List.of(
                new AccessRule(
                    Subject.parse("user:billing"), WRITE, Resource.CLIENT, "billing-*"))));

    TestClient wrongUser = sendLogin(MQTT_5, "billing-1", "billing", "wrong");
    TestClient wrongDevice = sendLogin(MQTT_5, "d42", "nobody", "wrong");
    fixture.getSession().listener.onClosed(CloseReason.BAD_PASSWORD);
    assertThat(wrongUser.takeEvents()).as("the time of a refusal reveals no user name").isEmpty();
    assertThat(wrongDevice.takeEvents()).isEmpty();
    fixture.advanceSeconds(1);
    assertThat(wrongUser.takeEvents()).containsExactly("CONNACK 0x86", "closed");
    assertThat(wrongDevice.takeEvents()).containsExactly("CONNACK 0x86", "closed");
    assertThat(sendLogin(MQTT_5, "d42", "billing", PASSWORD).takeEvents())
        .containsExactly("CONNACK 0x87", "closed");
    TestClient client =
        fixture.connect(MQTT_5, createLogin(MQTT_5, "billing-1", "billing", PASSWORD).build());
    TestClient device = connectDevice(MQTT_5);
    fixture.changeAccess(new AccessChange.DeleteUser("billing"));

    assertThat(client.takeEvents()).containsExactly("DISCONNECT 0x87", "closed");
    assertThat(device.takeEvents()).isEmpty();
  }

  @Test
  void shouldRefuseForeignPublishInOrderAlsoThroughAlias() {
    TestClient client = connectDevice(MQTT_5);
    client.send(TestClient.createPublish(OWN_TOPIC, 1, 1).properties(createAlias()).build());
    client.send(TestClient.createPublish(OTHER_TOPIC, 2, 2).properties(createAlias()).build());
    client.send(
        TestClient.createPublish("", 1, 3).retained(true).properties(createAlias()).build());
    assertThat(client.takeEvents()).isEmpty();
    fixture.publisher.writes.getFirst().commit();

    assertThat(client.takeEvents()).containsExactly("PUBACK 1", "PUBREC 2 0x87", "PUBACK 3 0x87");
    assertThat(fixture.publisher.getTopics()).containsExactly(OWN_TOPIC);
    assertThat(fixture.getCount("publishes.unauthorized")).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"MQTT_5, 0", "MQTT_3_1_1, 0", "MQTT_3_1_1, 1", "MQTT_3_1_1, 2"})
  void shouldCloseWhereNoAcknowledgmentCanRefuse(ProtocolVersion version, int qos) {
    TestClient client = connectDevice(version);
    client.publish(OTHER_TOPIC, qos, 1);

    assertThat(client.takeEvents())
        .isEqualTo(version == MQTT_5 ? List.of("DISCONNECT 0x87", "closed") : List.of("closed"));
    assertThat(fixture.publisher.writes).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"8, COMMITTED", "0, COMMITTED", "8, STREAM_DELETED"})
  void shouldReleasePacketIdOfResentPublishThatIsNoLongerAllowed(
      int duplicateFlag, PublishOutcome releaseOutcome) {
    ShardId usedShard = FakePublishClient.getShard(OWN_TOPIC);
    TestClient client =
        fixture.connect(MQTT_5, createLogin(MQTT_5, "d42", "d42", PASSWORD).build(), usedShard);
    fixture.changeAccess(
        new AccessChange.RemoveRules(
            List.of(
                new AccessRule(
                    Subject.forRole("device"),
                    WRITE,
                    Resource.STREAM,
                    "readings",
                    "{client_id}"))));
    ByteBuffer resent = client.codec.encode(TestClient.createPublish(OWN_TOPIC, 2, 7).build());
    client.send(resent.put(0, (byte) (resent.get(0) | duplicateFlag)));
    assertThat(client.takeEvents()).isEmpty();

    assertThat(fixture.publisher.writes)
        .singleElement()
        .matches(write -> write.message() == null && write.packetId() == 7);
    fixture.publisher.writes.getFirst().complete(releaseOutcome);
    assertThat(client.takeEvents()).containsExactly("PUBREC 7 0x87");
  }

  @Test
  void shouldApplyTheRateOfDevices() {
    connectDevice(MQTT_5).sendHex("c000".repeat(50));

    assertThat(fixture.getCount("connections.throttled")).isPositive();
  }

  private TestClient connectDevice(ProtocolVersion version) {
    return fixture.connect(version, createLogin(version, "d42", "d42", PASSWORD).build());
  }

  private TestClient sendLogin(
      ProtocolVersion version, String clientId, String userName, String password) {
    TestClient client = fixture.openSocket(version);
    client.send(createLogin(version, clientId, userName, password).build());
    return client;
  }

  private static MqttProperties createAlias() {
    return TestClient.createProperties(MqttProperties.TOPIC_ALIAS, 1);
  }
}
