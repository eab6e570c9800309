package io.onelog.kafka.admin;

import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.access.ScramCredential;
import io.onelog.metadata.access.User;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData.CredentialInfo;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData.DescribeUserScramCredentialsResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Serves DescribeUserScramCredentials, which kafka-configs calls beside the quotas of users. It
 * refuses AlterUserScramCredentials, because a user has one password for all mechanisms.
 */
record ScramCredentialHandler(ClusterView cluster, ErrorCounter errors) {
  private static final AdminResult ALTERATION_REFUSAL =
      new AdminResult(Errors.POLICY_VIOLATION, "manage Onelog's users with 'onelog user'");

  void registerApis(ApiRegistry registry) {
    registry.register(
        DescribeUserScramCredentialsRequestData.class,
        0,
        ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS,
        AdminRefusals.requireCurrentMetadata(cluster, errors, this::handleDescription));
    registry.register(
        AlterUserScramCredentialsRequestData.class,
        0,
        ApiKeys.ALTER_USER_SCRAM_CREDENTIALS,
        (request, body) -> AdminRefusals.refuseRequest(request, body, ALTERATION_REFUSAL, errors));
  }

  private void handleDescription(
      KafkaRequest request, DescribeUserScramCredentialsRequestData body) {
    // A listener that does not authenticate accepts no credential, and must not reveal users.
    Map<String, User> users =
        request.isAnonymous() ? Map.of() : cluster.getMetadata().getAccessControl().users();
    Stream<String> names =
        body.users() == null || body.users().isEmpty()
            ? users.values().stream()
                .filter(user -> !user.login().credentials().isEmpty())
                .map(User::name)
            : body.users().stream().map(user -> user.name()).distinct();
    request.respond(
        new DescribeUserScramCredentialsResponseData()
            .setErrorMessage(null)
            .setResults(names.map(name -> describeUser(name, users.get(name))).toList()));
  }

  private DescribeUserScramCredentialsResult describeUser(String name, @Nullable User user) {
    var result = new DescribeUserScramCredentialsResult().setUser(name).setErrorMessage(null);
    if (user == null || user.login().credentials().isEmpty()) {
      return result
          .setErrorCode(errors.recordError(Errors.RESOURCE_NOT_FOUND))
          .setErrorMessage("the user has no password");
    }
    for (ScramCredential credential : user.login().credentials()) {
      result
          .credentialInfos()
          .add(
              new CredentialInfo()
                  .setMechanism(
                      ScramMechanism.fromMechanismName(credential.mechanism().getSaslName()).type())
                  .setIterations(credential.iterationCount()));
    }
    return result;
  }
}
