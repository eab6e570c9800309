package io.onelog.systemtests.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.AccessClient;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterClientQuotasOptions;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.LogDirDescription;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialDeletion;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.TopicPartitionReplica;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.apache.kafka.common.quota.ClientQuotaFilterComponent;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Kafka's admin client and tools manage a cluster that has TLS and authentication. */
class KafkaAdminIT {
  @RegisterExtension static final LocalCluster CLUSTER = new LocalCluster(0).enableSecurity();

  private static final TopicPartition READINGS = new TopicPartition("readings", 0);
  private static final String PRODUCER_RATE = "producer_byte_rate";

  private static AccessClient access;
  private static Admin admin;

  @BeforeAll
  static void connectAdministrator() throws Exception {
    access = new AccessClient(CLUSTER, CLUSTER.getCredentials().createClientContext());
    Properties settings = createSettings("admin", CLUSTER.getCredentials().adminPassword());
    try (Writer writer = Files.newBufferedWriter(getSettingsFile())) {
      settings.store(writer, null);
    }
    admin = Admin.create(settings);
  }

  @AfterAll
  static void closeAdministrator() {
    admin.close();
  }

  @Test
  void shouldDescribeLogDirectoriesAndBrokerSettings() throws Exception {
    try (var producer =
        createProducer(createSettings("admin", CLUSTER.getCredentials().adminPassword()))) {
      producer.send(new ProducerRecord<>("commands", 1, "d1", "x".repeat(500_000))).get();
    }
    String directory = CLUSTER.getNode(1).getDataDirectory().toString();

    await()
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(
            () -> {
              LogDirDescription description =
                  admin.describeLogDirs(List.of(1)).allDescriptions().get().get(1).get(directory);
              assertThat(description.replicaInfos().get(new TopicPartition("commands", 1)).size())
                  .isBetween(500_000L, 600_000L);
              assertThat(description.replicaInfos().keySet())
                  .map(TopicPartition::topic)
                  .isSubsetOf(
                      admin.listTopics(new ListTopicsOptions().listInternal(true)).names().get());
              assertThat(description.usableBytes().orElseThrow())
                  .isBetween(1L, description.totalBytes().orElseThrow());
            });
    assertThat(runTool("LogDirsCommand", "--describe --topic-list commands"))
        .contains(directory, "commands-1")
        .doesNotContain("readings");
    assertThat(runTool("ConfigCommand", "--describe --broker 1 --all"))
        .contains(
            "node.id=1 ",
            "log.dirs=" + directory,
            "default.replication.factor=3 ",
            "transaction.max.timeout.ms=900000 ");
    assertThat(runFailingTool("ConfigCommand", "--alter --broker 1 --add-config num.io.threads=4"))
        .contains("TOML");
  }

  @Test
  void shouldDescribeQuorum() throws Exception {
    await()
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(
            () -> {
              QuorumInfo quorum = admin.describeMetadataQuorum().quorumInfo().get();
              assertThat(quorum.leaderEpoch()).isPositive();
              assertThat(quorum.voters())
                  .map(QuorumInfo.ReplicaState::replicaId)
                  .containsExactly(0, 1, 2)
                  .contains(quorum.leaderId());
              assertThat(quorum.voters())
                  .map(QuorumInfo.ReplicaState::logEndOffset)
                  .containsOnly(quorum.highWatermark());
            });
    assertThat(runTool("MetadataQuorumCommand", "describe --status"))
        .contains("CLUSTER://127.0.0.1:" + CLUSTER.getNode(2).getClusterPort());
    assertThat(runTool("MetadataQuorumCommand", "describe --replication"))
        .contains("Leader", "Follower");
  }

  @Test
  void shouldReassignPartitionAndElectItsPreferredLeader(@TempDir Path directory) throws Exception {
    admin.createTopics(List.of(new NewTopic("moved", 1, (short) 3))).all().get();
    Path topics =
        Files.writeString(
            directory.resolve("topics.json"), "{\"version\":1,\"topics\":[{\"topic\":\"moved\"}]}");
    String tool = "reassign.ReassignPartitionsCommand";
    assertThat(runTool(tool, "--generate --broker-list 0,1,2 --topics-to-move-json-file " + topics))
        .contains("Proposed");
    List<Integer> target =
        describeMovedPartition().replicas().reversed().stream().map(node -> node.id()).toList();
    String plan =
        "--reassignment-json-file "
            + Files.writeString(
                directory.resolve("plan.json"),
                "{\"version\":1,\"partitions\":[{\"topic\":\"moved\",\"partition\":0,\"replicas\":%s,\"log_dirs\":[\"%s\",\"any\",\"any\"]}]}"
                    .formatted(target, CLUSTER.getNode(target.getFirst()).getDataDirectory()));

    assertThat(runFailingTool(tool, "--execute --throttle 1000 " + plan)).contains("throttled");
    assertThat(runTool(tool, "--execute " + plan)).contains("Successfully started");
    assertThat(runTool(tool, "--verify " + plan))
        .contains("moved-0 is completed", "Clearing topic-level");
    await()
        .atMost(LocalCluster.TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              runTool(
                  "LeaderElectionCommand", "--election-type preferred --topic moved --partition 0");
              assertThat(describeMovedPartition().leader().id()).isEqualTo(target.getFirst());
            });
    assertThat(runTool(tool, "--list")).contains("No partition reassignments");
  }

  @Test
  void shouldManageQuotaThatThrottlesItsUser() throws Exception {
    access.createUser("metered");
    access.addRules("user:metered", "stream:readings", "write");

    runTool(
        "ConfigCommand",
        "--alter --user metered --add-config producer_byte_rate=100000,consumer_byte_rate=7");
    runTool("ConfigCommand", "--alter --user metered --delete-config consumer_byte_rate");

    assertThat(runTool("ConfigCommand", "--describe --entity-type users"))
        .contains("'metered' are producer_byte_rate=100000", "SCRAM-SHA-512=iterations=16384")
        .doesNotContain("consumer_byte_rate");
    try (var producer = createProducer(createUserSettings("metered"))) {
      producer.send(new ProducerRecord<>("readings", 0, "d1", "x".repeat(300_000))).get();
      assertThat(producer.metrics().values())
          .filteredOn(metric -> metric.metricName().name().equals("produce-throttle-time-max"))
          .anyMatch(metric -> (Double) metric.metricValue() > 0);
    }
  }

  @Test
  void shouldRefuseQuotaThatItWouldNotEnforce() throws Exception {
    for (ClientQuotaAlteration alteration :
        List.of(
            createQuota(Map.of("client-id", "admin"), PRODUCER_RATE, 1),
            createQuota(Map.of("user", "admin", "client-id", "a"), PRODUCER_RATE, 1),
            createQuota(Collections.singletonMap("user", null), PRODUCER_RATE, 1),
            createQuota(Map.of("user", "absent"), PRODUCER_RATE, 1),
            createQuota(Map.of("user", "admin"), "request_percentage", 1),
            createQuota(Map.of("user", "admin"), PRODUCER_RATE, 0),
            createQuota(Map.of("user", "admin"), PRODUCER_RATE, 1.5),
            createQuota(Map.of("user", "admin"), PRODUCER_RATE, Double.NaN))) {
      assertThatThrownBy(admin.alterClientQuotas(List.of(alteration)).all()::get)
          .hasCauseInstanceOf(InvalidRequestException.class);
    }
    admin
        .alterClientQuotas(
            List.of(createQuota(Map.of("user", "admin"), PRODUCER_RATE, 1)),
            new AlterClientQuotasOptions().validateOnly(true))
        .all()
        .get();

    ClientQuotaFilter filter =
        ClientQuotaFilter.containsOnly(
            List.of(ClientQuotaFilterComponent.ofEntity("user", "admin")));
    assertThat(admin.describeClientQuotas(filter).entities().get()).isEmpty();
  }

  @Test
  void shouldManageRulesAsAcls() throws Exception {
    access.createUser("billing");
    String acls = "--allow-principal User:billing --topic readings --operation Write --force";
    ProducerRecord<String, String> record = new ProducerRecord<>("readings", 0, "d1", "1");

    runTool(
        "AclCommand",
        "--add --allow-principal User:billing --consumer --topic commands --group billing");
    runTool("AclCommand", "--add " + acls);
    assertThat(runTool("AclCommand", "--list --principal User:billing"))
        .contains("name=readings", "operation=WRITE", "resourceType=GROUP");
    try (var producer = createProducer(createUserSettings("billing"))) {
      producer.send(record).get();
      runTool("AclCommand", "--remove " + acls);
      assertThatThrownBy(() -> producer.send(record).get())
          .hasCauseInstanceOf(TopicAuthorizationException.class);
    }

    assertThat(runFailingTool("AclCommand", "--add --deny-principal User:billing --topic mqtt"))
        .contains("no deny rules");
    await()
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(
                        Program.run(
                            "grep -rh --include=node-*.log Audit " + CLUSTER.getDirectory()))
                    .asString()
                    .containsPattern("User 'admin' applied CreateAcls.*User:billing")
                    .containsPattern("User 'admin' applied DeleteAcls.*User:billing"));
  }

  @ParameterizedTest
  @CsvSource({
    "cluster, describe",
    "cluster, manage",
    "access, describe",
    "access, manage",
    "stream, manage"
  })
  void shouldAllowEachApiOnlyWithItsRule(String resource, String operation) throws Exception {
    String user = operation + "-" + resource;
    access.createUser(user);
    access.addRules("user:" + user, resource + ":*", operation);
    try (Admin client = Admin.create(createUserSettings(user))) {
      callApis(client)
          .forEach(
              (rule, results) -> {
                boolean isAllowed =
                    rule.equals(operation + " " + resource) || rule.equals("describe " + resource);
                for (KafkaFuture<?> result : results) {
                  Throwable failure = catchThrowable(result::get);
                  assertThat(
                          failure != null
                              && failure.getCause() instanceof ClusterAuthorizationException)
                      .as(
                          "call %d that needs '%s' ends with %s",
                          results.indexOf(result), rule, failure)
                      .isEqualTo(!isAllowed);
                }
              });
    }
  }

  /** Returns the results by the rule that they need. No call changes what other tests use. */
  private static Map<String, List<KafkaFuture<?>>> callApis(Admin client) {
    AclBinding acl =
        new AclBinding(
            new ResourcePattern(ResourceType.TOPIC, "unused", PatternType.LITERAL),
            new AccessControlEntry("User:unused", "*", AclOperation.READ, AclPermissionType.ALLOW));
    return Map.of(
        "describe cluster",
        List.of(
            client.describeLogDirs(List.of(0)).allDescriptions(),
            client
                .describeConfigs(List.of(new ConfigResource(ConfigResource.Type.BROKER, "0")))
                .all(),
            client.describeMetadataQuorum().quorumInfo(),
            client.listPartitionReassignments().reassignments()),
        "manage cluster",
        List.of(
            client
                .alterPartitionReassignments(
                    Map.of(new TopicPartition("absent", 0), Optional.empty()))
                .all(),
            client
                .alterReplicaLogDirs(Map.of(new TopicPartitionReplica("readings", 0, 0), "/absent"))
                .all(),
            client.electLeaders(ElectionType.UNCLEAN, Set.of(READINGS)).partitions()),
        "describe access",
        List.of(
            client.describeAcls(AclBindingFilter.ANY).values(),
            client.describeClientQuotas(ClientQuotaFilter.all()).entities(),
            client.describeUserScramCredentials().all()),
        "manage access",
        List.of(
            client.createAcls(List.of(acl)).all(),
            client.deleteAcls(List.of(acl.toFilter())).all(),
            client
                .alterClientQuotas(List.of(createQuota(Map.of("user", "absent"), PRODUCER_RATE, 1)))
                .all(),
            client
                .alterUserScramCredentials(
                    List.of(
                        new UserScramCredentialDeletion("absent", ScramMechanism.SCRAM_SHA_256)))
                .all()));
  }

  @ParameterizedTest
  @CsvSource({
    "BrokerApiVersionsCommand, '', DescribeQuorum(55): 0 to 2",
    "FeatureCommand, describe, transaction.version",
    "GetOffsetShell, --topic readings, readings:0:",
    "GroupsCommand, --list, GROUP",
    "TransactionsCommand, describe-producers --topic readings --partition 0, ProducerId",
    "TransactionsCommand, find-hanging --broker-id 0, Topic",
    "ConfigCommand, --describe --entity-type brokers, Dynamic configs for broker 2"
  })
  void shouldRunReadOnlyTool(String className, String arguments, String expected) throws Exception {
    assertThat(runTool(className, arguments)).contains(expected);
  }

  private static TopicPartitionInfo describeMovedPartition() throws Exception {
    return admin
        .describeTopics(List.of("moved"))
        .allTopicNames()
        .get()
        .get("moved")
        .partitions()
        .getFirst();
  }

  private static ClientQuotaAlteration createQuota(
      Map<String, String> entity, String key, double value) {
    return new ClientQuotaAlteration(
        new ClientQuotaEntity(entity), List.of(new ClientQuotaAlteration.Op(key, value)));
  }

  private static KafkaProducer<String, String> createProducer(Properties settings) {
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  private static Properties createUserSettings(String name) {
    return createSettings(name, AccessClient.getPassword(name));
  }

  private static Properties createSettings(String name, String password) {
    Properties settings = new Properties();
    settings.put("bootstrap.servers", CLUSTER.getBootstrapServers());
    settings.put("security.protocol", "SASL_SSL");
    settings.put("ssl.truststore.type", "PEM");
    settings.put("ssl.truststore.location", CLUSTER.getCredentials().caFile().toString());
    settings.put("sasl.mechanism", "SCRAM-SHA-256");
    settings.put(
        "sasl.jaas.config",
        "org.apache.kafka.common.security.scram.ScramLoginModule required username=\"%s\" password=\"%s\";"
            .formatted(name, password));
    return settings;
  }

  private static Path getSettingsFile() {
    return CLUSTER.getDirectory().resolve("admin.properties");
  }

  private static String runTool(String className, String arguments) throws Exception {
    return String.join("\n", Program.run(formatTool(className, arguments)));
  }

  private static String runFailingTool(String className, String arguments) throws Exception {
    try (Program program = new Program(formatTool(className, arguments))) {
      Program.Result result = program.awaitExit();
      assertThat(result.exitCode()).isNotZero();
      return result.output() + result.errors();
    }
  }

  private static String formatTool(String className, String arguments) {
    return Programs.formatJava(
        "org.apache.kafka.tools.%s --bootstrap-server %s --command-config %s %s"
            .formatted(className, CLUSTER.getBootstrapServers(), getSettingsFile(), arguments)
            .strip());
  }
}
