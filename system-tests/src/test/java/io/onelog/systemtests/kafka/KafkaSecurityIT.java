package io.onelog.systemtests.kafka;

import static io.onelog.systemtests.client.AccessClient.getPassword;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.AccessClient;
import io.onelog.systemtests.client.KafkaClients;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Stock Kafka clients against a cluster with TLS and authentication. The user {@code app} may read
 * and write {@code readings}, only describe {@code commands}, and join the groups {@code app-*}.
 *
 * <p>A script takes {@code BROKERS CA_FILE MECHANISM USER PASSWORD TOPIC GROUP}. It produces the
 * group's name, consumes it in that group, and prints {@code consumed GROUP} or {@code refused
 * ERROR}.
 */
class KafkaSecurityIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0).enableSecurity();

  private static final String PASSWORD = getPassword("app");
  private static final String SCRAM = "SCRAM-SHA-256";
  private static final List<String> MECHANISMS = List.of(SCRAM, "SCRAM-SHA-512", "PLAIN");
  private static final TopicPartition READINGS = new TopicPartition("readings", 0);
  private static final TopicPartition COMMANDS = new TopicPartition("commands", 0);

  private static AccessClient access;

  @BeforeAll
  static void createUsers() throws Exception {
    access = new AccessClient(CLUSTER, CLUSTER.getCredentials().createClientContext());
    access.createUser("app", "apps");
    access.addRules("role:apps", "stream:readings", "read", "write");
    access.addRules("role:apps", "stream:commands", "describe");
    access.addRules("role:apps", "group:app-*", "read");
  }

  @Test
  void shouldAcceptOnlyRightPasswordOfJavaClient() throws Exception {
    for (String mechanism : MECHANISMS) {
      try (Admin right = Admin.create(createSaslSettings(mechanism, "app", PASSWORD));
          Admin wrong = Admin.create(createSaslSettings(mechanism, "app", PASSWORD + "x"))) {
        assertThat(right.listTopics().names().get()).containsOnly("readings", "commands");
        assertRefusal(wrong.listTopics().names(), SaslAuthenticationException.class);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void shouldLetJavaClientsUseOnlyTheirTopicsAndGroups(String protocol) throws Exception {
    Map<String, Object> settings = createSaslSettings(SCRAM, "app", PASSWORD);
    try (KafkaProducer<String, String> producer = createProducer(settings)) {
      producer.send(new ProducerRecord<>("readings", protocol, "value")).get();
      for (String topic : List.of("commands", "mqtt", "absent")) {
        assertThatThrownBy(() -> producer.send(new ProducerRecord<>(topic, "d1", "off")).get())
            .hasCauseInstanceOf(TopicAuthorizationException.class);
      }
    }
    settings.put("group.protocol", protocol);
    try (KafkaConsumer<String, String> consumer = createConsumer(settings, "app-" + protocol)) {
      if (protocol.equals("classic")) {
        consumer.subscribe(Pattern.compile("readings|mqtt"));
      } else {
        consumer.subscribe(new SubscriptionPattern("readings|mqtt"));
      }
      assertThat(KafkaClients.pollValues(consumer, protocol, 1)).containsExactly("value");
      consumer.commitSync();
      assertThatThrownBy(() -> consumer.commitSync(Map.of(COMMANDS, new OffsetAndMetadata(0))))
          .isInstanceOf(TopicAuthorizationException.class);
    }
    try (KafkaConsumer<String, String> consumer = createConsumer(settings, "billing")) {
      consumer.subscribe(List.of("readings"));
      assertThatThrownBy(() -> consumer.poll(LocalCluster.TIMEOUT))
          .isInstanceOf(GroupAuthorizationException.class);
    }
    try (KafkaConsumer<String, String> consumer = createConsumer(settings, "app-assigned")) {
      consumer.assign(List.of(COMMANDS));
      assertThatThrownBy(() -> consumer.poll(LocalCluster.TIMEOUT))
          .isInstanceOf(TopicAuthorizationException.class);
    }
  }

  @Test
  void shouldLogAuthorOfAdministrativeChange() throws Exception {
    String password = CLUSTER.getCredentials().adminPassword();
    try (Admin admin = Admin.create(createSaslSettings(SCRAM, "admin", password))) {
      admin.createTopics(List.of(new NewTopic("audited", 1, (short) 3))).all().get();
      admin.deleteTopics(List.of("audited")).all().get();
    }

    await()
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(
                        Program.run(
                            "grep -rh --include=node-*.log Audit " + CLUSTER.getDirectory()))
                    .asString()
                    .containsPattern("User 'admin' applied CreateTopics.*audited")
                    .containsPattern("User 'admin' applied DeleteTopics.*audited"));
  }

  @Test
  void shouldRefuseAdministrationWithKafkasErrors() throws Exception {
    ConfigResource readings = new ConfigResource(ConfigResource.Type.TOPIC, "readings");
    AlterConfigOp change =
        new AlterConfigOp(new ConfigEntry("retention.ms", "1"), AlterConfigOp.OpType.SET);
    try (Admin admin = Admin.create(createSaslSettings(SCRAM, "app", PASSWORD))) {
      assertThat(admin.describeConfigs(List.of(readings)).all().get()).containsKey(readings);
      for (KafkaFuture<?> result :
          List.<KafkaFuture<?>>of(
              admin.createTopics(List.of(new NewTopic("orders", 1, (short) 3))).all(),
              admin.deleteTopics(List.of("readings")).all(),
              admin.createPartitions(Map.of("readings", NewPartitions.increaseTo(99))).all(),
              admin.deleteRecords(Map.of(READINGS, RecordsToDelete.beforeOffset(0))).all(),
              admin.incrementalAlterConfigs(Map.of(readings, List.of(change))).all(),
              admin
                  .describeConfigs(List.of(new ConfigResource(ConfigResource.Type.TOPIC, "mqtt")))
                  .all(),
              admin.describeTopics(List.of("mqtt")).allTopicNames(),
              admin
                  .listOffsets(Map.of(new TopicPartition("mqtt", 0), OffsetSpec.latest()))
                  .all())) {
        assertRefusal(result, TopicAuthorizationException.class);
      }
      for (KafkaFuture<?> result :
          List.<KafkaFuture<?>>of(
              admin.describeConsumerGroups(List.of("billing")).all(),
              admin.listConsumerGroupOffsets("billing").all(),
              admin.deleteConsumerGroups(List.of("app-1")).all(),
              admin.deleteConsumerGroupOffsets("app-1", Set.of(READINGS)).all())) {
        assertRefusal(result, GroupAuthorizationException.class);
      }
      assertRefusal(
          admin.describeConfigs(List.of(new ConfigResource(ConfigResource.Type.BROKER, "0"))).all(),
          ClusterAuthorizationException.class);
      assertThatThrownBy(admin.describeAcls(AclBindingFilter.ANY).values()::get)
          .hasMessageContaining("onelog rule");
      assertRefusal(
          admin.describeUserScramCredentials().all(), ClusterAuthorizationException.class);
    }
  }

  @Test
  void shouldRefuseProducerIdToUserWhoMayWriteNothing() throws Exception {
    access.createUser("auditor", "viewer");
    try (KafkaProducer<String, String> producer =
        createProducer(createSaslSettings(SCRAM, "auditor", getPassword("auditor")))) {
      assertThatThrownBy(() -> producer.send(new ProducerRecord<>("readings", "x")).get())
          .hasRootCauseInstanceOf(ClusterAuthorizationException.class);
    }
  }

  @Test
  void shouldListTransactionsForInitialViewerRole() throws Exception {
    access.createUser("observer", "viewer");
    access.createUser("processor", "admin");
    try (Admin processor =
            Admin.create(createSaslSettings(SCRAM, "processor", getPassword("processor")));
        Admin observer =
            Admin.create(createSaslSettings(SCRAM, "observer", getPassword("observer")))) {
      processor.fenceProducers(List.of("observed")).all().get();

      assertThat(observer.listTransactions().all().get())
          .anyMatch(listing -> listing.transactionalId().equals("observed"));
    }
  }

  @Test
  void shouldDisconnectUserWhosePasswordChanged() throws Exception {
    access.createUser("leaver", "apps");
    try (Admin admin = Admin.create(createSaslSettings(SCRAM, "leaver", getPassword("leaver")))) {
      admin.listTopics().names().get();

      access.submitChange("PUT", "/v1/users/leaver", Map.of("password", "another password"));

      assertRefusal(admin.listTopics().names(), SaslAuthenticationException.class);
    }
  }

  @Test
  void shouldAcceptOnlyUserCertificateOfUserThatAllowsIt() throws Exception {
    access.submitChange(
        "POST", "/v1/users/service", Map.of("certificate", true, "roles", List.of("apps")));
    String issue =
        System.getProperty("onelog.launcher")
            + " tls issue --dir "
            + CLUSTER.getCredentials().getCertificateDirectory();
    Program.run(issue + " user service app");
    Program.run(issue + " device service");

    try (Admin admin = Admin.create(createCertificateSettings("user-service"))) {
      assertThat(admin.listTopics().names().get()).containsOnly("readings", "commands");
    }
    for (String fileName : List.of("user-app", "device-service")) {
      Map<String, Object> settings = createCertificateSettings(fileName);
      settings.put("bootstrap.servers", CLUSTER.getNode(0).getKafkaAddress().toString());
      double initialCount = countUnauthenticatedRequests();
      Admin admin = Admin.create(settings);
      KafkaFuture<Set<String>> names = admin.listTopics().names();
      await()
          .atMost(LocalCluster.TIMEOUT)
          .until(() -> countUnauthenticatedRequests() > initialCount);
      admin.close(Duration.ZERO);
      assertRefusal(names, TimeoutException.class);
    }
  }

  @Test
  void shouldServeAndRefuseKafkaJs() throws Exception {
    assertThat(runScript("node " + Programs.getScript("kafkajs_sasl_client.js"), "js"))
        .containsExactly(
            "consumed app-js-SCRAM-SHA-256",
            "consumed app-js-SCRAM-SHA-512",
            "consumed app-js-PLAIN",
            "refused KafkaJSSASLAuthenticationError",
            "refused TOPIC_AUTHORIZATION_FAILED",
            // It reports every error of FindCoordinator so.
            "refused KafkaJSGroupCoordinatorNotFound");
  }

  @Test
  void shouldServeAndRefuseKafkaPython() throws Exception {
    // It uses SaslHandshake version 0, in which a closed connection is the only refusal.
    assertThat(runScript(Programs.formatPython("kafka_python_sasl_client.py"), "py"))
        .containsExactly(
            "consumed app-py-SCRAM-SHA-256",
            "consumed app-py-SCRAM-SHA-512",
            "consumed app-py-PLAIN",
            "refused NoBrokersAvailable",
            "refused TopicAuthorizationFailedError",
            "refused GroupAuthorizationFailedError");
  }

  @Test
  void shouldServeAndRefuseKcat() throws Exception {
    for (String mechanism : MECHANISMS) {
      Program.run(formatKcat(mechanism, PASSWORD) + " -P -t readings -p 1", mechanism);
    }
    String kcat = formatKcat(SCRAM, PASSWORD);
    assertThat(Program.run(kcat + " -C -e -t readings -p 1")).containsAll(MECHANISMS);

    assertThat(Program.runFailing(formatKcat(SCRAM, PASSWORD + "x") + " -L -m 1"))
        .contains("wrong user name or password");
    assertThat(Program.runFailing(kcat + " -P -t commands -p 0", "off"))
        .contains("Topic authorization failed");
    assertThat(Program.runFailing(kcat + " -C -e -t mqtt")).contains("Topic authorization failed");
    assertThat(Program.runFailing(kcat + " -G billing readings"))
        .contains("Group authorization failed");
  }

  /** Runs one success for each mechanism and three refusals side by side. */
  private static List<String> runScript(String command, String label) throws Exception {
    List<String> cases = new ArrayList<>();
    for (String mechanism : MECHANISMS) {
      cases.add("%s app %s readings app-%s-%s".formatted(mechanism, PASSWORD, label, mechanism));
    }
    cases.add(SCRAM + " app wrong readings app-1");
    cases.add(SCRAM + " app " + PASSWORD + " commands app-1");
    cases.add(SCRAM + " app " + PASSWORD + " readings billing");
    List<Program> programs = new ArrayList<>();
    List<String> output = new ArrayList<>();
    try {
      for (String arguments : cases) {
        programs.add(
            new Program(
                String.join(" ", command, CLUSTER.getBootstrapServers(), getCaFile(), arguments)));
      }
      for (Program program : programs) {
        output.addAll(program.awaitOutput());
      }
    } finally {
      for (Program program : programs) {
        program.close();
      }
    }
    return output;
  }

  private static String formatKcat(String mechanism, String password) {
    return "kcat -b %s -X security.protocol=SASL_SSL -X ssl.ca.location=%s -X sasl.mechanism=%s -X sasl.username=app -X sasl.password=%s"
        .formatted(CLUSTER.getBootstrapServers(), getCaFile(), mechanism, password);
  }

  private static String getCaFile() {
    return CLUSTER.getCredentials().caFile().toString();
  }

  private static double countUnauthenticatedRequests() throws IOException, InterruptedException {
    return CLUSTER
        .getNode(0)
        .fetchMetric("onelog_kafka_connections_closed_total", "unauthenticated_request");
  }

  private static Map<String, Object> createTlsSettings(String protocol) {
    return new HashMap<>(
        Map.of(
            "bootstrap.servers",
            CLUSTER.getBootstrapServers(),
            "security.protocol",
            protocol,
            "ssl.truststore.type",
            "PEM",
            "ssl.truststore.location",
            getCaFile()));
  }

  private static Map<String, Object> createSaslSettings(
      String mechanism, String name, String password) {
    Map<String, Object> settings = createTlsSettings("SASL_SSL");
    String module = mechanism.equals("PLAIN") ? "plain.PlainLoginModule" : "scram.ScramLoginModule";
    settings.put("sasl.mechanism", mechanism);
    settings.put(
        "sasl.jaas.config",
        "org.apache.kafka.common.security.%s required username=\"%s\" password=\"%s\";"
            .formatted(module, name, password));
    return settings;
  }

  private static Map<String, Object> createCertificateSettings(String fileName) throws IOException {
    Path directory = CLUSTER.getCredentials().getCertificateDirectory();
    Map<String, Object> settings = createTlsSettings("SSL");
    settings.put("ssl.keystore.type", "PEM");
    settings.put(
        "ssl.keystore.certificate.chain", Files.readString(directory.resolve(fileName + ".pem")));
    settings.put("ssl.keystore.key", Files.readString(directory.resolve(fileName + ".key")));
    return settings;
  }

  private static KafkaProducer<String, String> createProducer(Map<String, Object> settings) {
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  private static KafkaConsumer<String, String> createConsumer(
      Map<String, Object> common, String groupId) {
    Map<String, Object> settings = new HashMap<>(common);
    settings.putAll(
        Map.of(
            "group.id",
            groupId,
            "auto.offset.reset",
            "earliest",
            "enable.auto.commit",
            false,
            "fetch.max.wait.ms",
            100));
    return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
  }

  private static void assertRefusal(KafkaFuture<?> result, Class<? extends Exception> expected) {
    assertThatThrownBy(result::get).hasCauseInstanceOf(expected);
  }
}
