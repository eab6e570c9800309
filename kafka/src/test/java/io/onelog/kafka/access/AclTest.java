package io.onelog.kafka.access;

import static io.onelog.kafka.access.SecuredCluster.USER;
import static io.onelog.kafka.testing.Requests.assertError;
import static org.apache.kafka.common.acl.AclOperation.ALL;
import static org.apache.kafka.common.acl.AclOperation.ALTER;
import static org.apache.kafka.common.acl.AclOperation.ALTER_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.ANY;
import static org.apache.kafka.common.acl.AclOperation.CREATE;
import static org.apache.kafka.common.acl.AclOperation.DELETE;
import static org.apache.kafka.common.acl.AclOperation.READ;
import static org.apache.kafka.common.acl.AclOperation.WRITE;
import static org.apache.kafka.common.protocol.Errors.INVALID_REQUEST;
import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.KafkaConfig;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.Requests;
import io.onelog.kafka.testing.WireClient;
import io.onelog.metadata.access.AccessControl;
import io.onelog.metadata.access.AccessOperation;
import io.onelog.metadata.access.AccessRule;
import io.onelog.metadata.access.Resource;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AccessControlEntryFilter;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreateAclsResponseData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.message.DeleteAclsResponseData.DeleteAclsFilterResult;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.CreateAclsRequest;
import org.apache.kafka.common.requests.DeleteAclsRequest;
import org.apache.kafka.common.requests.DescribeAclsRequest;
import org.apache.kafka.common.requests.DescribeAclsResponse;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourcePatternFilter;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AclTest {
  private static final AclBindingFilter USER_FILTER =
      new AclBindingFilter(
          ResourcePatternFilter.ANY,
          new AccessControlEntryFilter("User:" + USER, null, ANY, AclPermissionType.ANY));

  private final SecuredCluster secured = new SecuredCluster(KafkaConfig.DEFAULT);
  private final WireClient admin = secured.logIn("admin", 0);

  @Test
  void shouldGrantAndWithdrawAccess() {
    AclBinding write = createTopicAcl("readings", WRITE);
    WireClient client = secured.logIn(USER);

    assertThat(createAcls(write)).containsExactly(NONE);
    Requests.appendValues(client, "allowed");
    assertThat(describeAcls(USER_FILTER)).containsExactly(write);

    assertThat(deleteAcls(write.toFilter()).getFirst().matchingAcls()).hasSize(1);
    secured.cluster.runFor(Duration.ofMillis(100));
    assertError(
        Requests.describeTopic(client, "readings").errorCode(), Errors.TOPIC_AUTHORIZATION_FAILED);
    assertThat(describeAcls(USER_FILTER)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "TOPIC, team-, PREFIXED, User:alice, READ, user:alice read stream:team-*",
    "TOPIC, *, LITERAL, Role:apps, DESCRIBE, role:apps describe stream:*",
    "GROUP, billing, LITERAL, User:alice, DELETE, user:alice manage group:billing",
    "TRANSACTIONAL_ID, billing-, PREFIXED, User:alice, WRITE, user:alice write transaction:billing-*",
    "CLUSTER, kafka-cluster, LITERAL, User:alice, ALTER, user:alice manage cluster",
    "TOPIC, commands, LITERAL, Device:p7, READ, device:p7 read stream:commands"
  })
  void shouldStoreAclAsRuleAndDescribeItUnchanged(
      ResourceType type,
      String name,
      PatternType patternType,
      String principal,
      AclOperation operation,
      String rule) {
    AclBinding acl =
        new AclBinding(
            new ResourcePattern(type, name, patternType),
            new AccessControlEntry(principal, "*", operation, AclPermissionType.ALLOW));

    assertThat(createAcls(acl)).containsExactly(NONE);

    assertThat(listAddedRules()).containsExactly(rule);
    assertThat(describeAcls(acl.toFilter())).containsExactly(acl);
  }

  @ParameterizedTest
  @CsvSource({
    "TOPIC, orders, LITERAL, User:alice, *, READ, DENY",
    "TOPIC, orders, LITERAL, User:alice, 10.0.0.1, READ, ALLOW",
    "TOPIC, orders, LITERAL, User:*, *, READ, ALLOW",
    "TOPIC, orders, LITERAL, Group:apps, *, READ, ALLOW",
    "TOPIC, orders, LITERAL, User:CN=alice, *, READ, ALLOW",
    "TOPIC, orders, LITERAL, User:alice, *, CREATE, ALLOW",
    "TOPIC, orders, LITERAL, User:alice, *, DESCRIBE_CONFIGS, ALLOW",
    "GROUP, team*, LITERAL, User:alice, *, READ, ALLOW",
    "GROUP, *, PREFIXED, User:alice, *, READ, ALLOW",
    "GROUP, {principal}, LITERAL, User:alice, *, READ, ALLOW",
    "CLUSTER, kafka-cluster, LITERAL, User:alice, *, ALL, ALLOW",
    "CLUSTER, other, LITERAL, User:alice, *, DESCRIBE, ALLOW",
    "DELEGATION_TOKEN, token, LITERAL, User:alice, *, DESCRIBE, ALLOW"
  })
  void shouldRefuseOnlyTheAclThatNoRuleExpresses(
      ResourceType type,
      String name,
      PatternType patternType,
      String principal,
      String host,
      AclOperation operation,
      AclPermissionType permission) {
    AclBinding acl =
        new AclBinding(
            new ResourcePattern(type, name, patternType),
            new AccessControlEntry(principal, host, operation, permission));

    assertThat(createAcls(acl, createTopicAcl("other", READ)))
        .containsExactly(INVALID_REQUEST, NONE);

    assertThat(listAddedRules()).containsExactly("user:alice read stream:other");
  }

  @Test
  void shouldCreateAndDeleteTheAclsOfOneRuleOnlyTogether() {
    AclBinding[] acls =
        Stream.of(CREATE, DELETE, ALTER, ALTER_CONFIGS)
            .map(operation -> createTopicAcl("orders", operation))
            .toArray(AclBinding[]::new);
    assertThat(createAcls(acls[0], acls[1], acls[2])).containsOnly(INVALID_REQUEST);
    assertThat(createAcls(acls)).containsOnly(NONE);
    assertThat(describeAcls(USER_FILTER)).containsExactly(acls);

    assertError(deleteAcls(acls[1].toFilter()).getFirst().errorCode(), INVALID_REQUEST);
    assertThat(listAddedRules()).containsExactly("user:alice manage stream:orders");

    deleteAcls(Stream.of(acls).map(AclBinding::toFilter).toArray(AclBindingFilter[]::new));
    assertThat(listAddedRules()).isEmpty();
  }

  @Test
  void shouldFindAndDeleteAllByItsOwnName() {
    AclBinding all = createTopicAcl("orders", ALL);
    createAcls(all, createTopicAcl("other", READ));

    assertThat(describeAcls(all.toFilter())).containsExactly(all);
    assertThat(describeAcls(USER_FILTER)).hasSize(2);
    assertThat(deleteAcls(createTopicAcl("other", ALL).toFilter()).getFirst().matchingAcls())
        .isEmpty();
    deleteAcls(all.toFilter());

    assertThat(listAddedRules()).containsExactly("user:alice read stream:other");
  }

  @Test
  void shouldDeleteAllIndependentlyOfOverlappingAcl() {
    AclBinding read = createTopicAcl("readings", READ);
    AclBinding all = createTopicAcl("readings", ALL);
    createAcls(read, all);

    deleteAcls(all.toFilter());
    assertThat(describeAcls(USER_FILTER)).containsExactly(read);

    createAcls(all);
    deleteAcls(read.toFilter());
    assertThat(describeAcls(USER_FILTER)).containsExactly(all);
    Requests.appendValues(secured.logIn(USER), "allowed");

    deleteAcls(all.toFilter());
    assertThat(listAddedRules()).isEmpty();
  }

  @Test
  void shouldMatchRuleWithPlaceholderByItsUsersName() {
    secured.addRules(Resource.STREAM, "{principal}-*", AccessOperation.WRITE);
    AclBindingFilter filter =
        new AclBindingFilter(
            new ResourcePatternFilter(ResourceType.TOPIC, USER + "-x", PatternType.MATCH),
            USER_FILTER.entryFilter());

    assertThat(deleteAcls(filter).getFirst().matchingAcls()).hasSize(1);
    assertThat(listAddedRules()).isEmpty();
  }

  @Test
  void shouldNeitherShowNorDeleteRulesForMqtt() {
    AclBindingFilter devices =
        new AclBindingFilter(
            ResourcePatternFilter.ANY,
            new AccessControlEntryFilter("Role:device", null, ANY, AclPermissionType.ANY));

    assertThat(describeAcls(devices)).isEmpty();
    deleteAcls(devices);

    assertThat(secured.getMetadata().getAccessControl().rules())
        .isEqualTo(AccessControl.INITIAL_FROM_V4.rules());
  }

  @Test
  void shouldReportDeletionAsPendingUntilEveryNodeEnforcesIt() {
    createAcls(createTopicAcl("orders", READ));
    secured.cluster.crashNode(2);
    secured.cluster.runFor(Duration.ofSeconds(5));

    for (int attempt = 0; attempt < 2; attempt++) {
      DeleteAclsFilterResult result = deleteAcls(USER_FILTER).getFirst();
      assertError(result.errorCode(), Errors.REQUEST_TIMED_OUT);
      assertThat(result.errorMessage()).contains("pending on the nodes [2]");
    }
    assertThat(listAddedRules()).isEmpty();
  }

  @Test
  void shouldCreateManyAclsOfOneTopicInOneRequest() {
    AclBinding[] acls =
        IntStream.range(0, 500)
            .mapToObj(
                index ->
                    new AccessControlEntry("User:u" + index, "*", READ, AclPermissionType.ALLOW))
            .map(entry -> new AclBinding(createTopicAcl("orders", READ).pattern(), entry))
            .toArray(AclBinding[]::new);

    assertThat(createAcls(acls)).hasSize(500).containsOnly(NONE);
  }

  @Test
  void shouldChangeNoRuleOnListenerWithoutAuthentication() {
    KafkaCluster open = new KafkaCluster();

    CreateAclsResponseData response =
        open.connect(0).call(createRequest(createTopicAcl("orders", READ)), 3);

    assertError(response.results().getFirst().errorCode(), Errors.SECURITY_DISABLED);
    assertThat(open.getNodes().getMetadata().getAccessControl().rules())
        .isEqualTo(AccessControl.INITIAL_FROM_V4.rules());
  }

  private static AclBinding createTopicAcl(String topic, AclOperation operation) {
    return new AclBinding(
        new ResourcePattern(ResourceType.TOPIC, topic, PatternType.LITERAL),
        new AccessControlEntry("User:" + USER, "*", operation, AclPermissionType.ALLOW));
  }

  private static CreateAclsRequestData createRequest(AclBinding... acls) {
    return new CreateAclsRequestData()
        .setCreations(Stream.of(acls).map(CreateAclsRequest::aclCreation).toList());
  }

  private List<Errors> createAcls(AclBinding... acls) {
    CreateAclsResponseData response = admin.call(createRequest(acls), 3);
    return response.results().stream().map(result -> Errors.forCode(result.errorCode())).toList();
  }

  private List<AclBinding> describeAcls(AclBindingFilter filter) {
    DescribeAclsResponseData response =
        admin.call(new DescribeAclsRequest.Builder(filter).build().data(), 3);
    assertError(response.errorCode(), NONE);
    return DescribeAclsResponse.aclBindings(response.resources());
  }

  private List<DeleteAclsFilterResult> deleteAcls(AclBindingFilter... filters) {
    DeleteAclsResponseData response =
        admin.call(
            new DeleteAclsRequestData()
                .setFilters(Stream.of(filters).map(DeleteAclsRequest::deleteAclsFilter).toList()),
            3);
    return response.filterResults();
  }

  private List<String> listAddedRules() {
    return secured.getMetadata().getAccessControl().rules().stream()
        .filter(rule -> !AccessControl.INITIAL_FROM_V4.rules().contains(rule))
        .map(AccessRule::toString)
        .toList();
  }
}
