package io.onelog.kafka.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.KafkaConfig;
import io.onelog.kafka.testing.KafkaCluster;
import io.onelog.kafka.testing.Requests;
import io.onelog.kafka.testing.WireClient;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.access.AccessChange;
import io.onelog.metadata.access.AccessOperation;
import io.onelog.metadata.access.AccessRule;
import io.onelog.metadata.access.Resource;
import io.onelog.metadata.access.ScramCredential;
import io.onelog.metadata.access.Subject;
import io.onelog.metadata.access.User;
import io.onelog.security.Scram;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.PasswordCallback;
import javax.security.sasl.SaslClient;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramSaslClient;

/** A simulated cluster that authenticates, with the users {@code admin} and {@code alice}. */
final class SecuredCluster {
  static final String PASSWORD = "alice's password";
  static final String USER = "alice";

  private static final int ITERATION_COUNT = 4096;

  final KafkaCluster cluster;

  SecuredCluster(KafkaConfig config) {
    this(KafkaCluster.createAuthenticating(config));
  }

  SecuredCluster(KafkaCluster cluster) {
    this.cluster = cluster;
    User.Login login = createLogin(PASSWORD);
    changeAccess(
        new AccessChange.CreateUser(
            new User("admin", List.of("admin"), login, User.Quota.UNLIMITED, 0)));
    changeAccess(
        new AccessChange.CreateUser(new User(USER, List.of(), login, User.Quota.UNLIMITED, 0)));
  }

  /** Derives the keys with Kafka's implementation. */
  static User.Login createLogin(String password) {
    List<ScramCredential> credentials = new ArrayList<>();
    byte[] salt = {1, 2, 3};
    for (ScramCredential.Mechanism mechanism : ScramCredential.Mechanism.values()) {
      try {
        byte[] saltedPassword =
            new ScramFormatter(ScramMechanism.forMechanismName(mechanism.getSaslName()))
                .saltedPassword(password, salt, ITERATION_COUNT);
        credentials.add(Scram.createCredential(mechanism, salt, ITERATION_COUNT, saltedPassword));
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException(e);
      }
    }
    return new User.Login(credentials, false);
  }

  /** Returns Kafka's own client side, which also verifies the server's signature. */
  static SaslClient createSaslClient(String mechanism, String name, String password) {
    try {
      return new ScramSaslClient(
          ScramMechanism.forMechanismName(mechanism),
          callbacks -> {
            for (Callback callback : callbacks) {
              if (callback instanceof NameCallback nameCallback) {
                nameCallback.setName(name);
              } else if (callback instanceof PasswordCallback passwordCallback) {
                passwordCallback.setPassword(password.toCharArray());
              }
            }
          });
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Runs the exchange, and returns its last response. */
  static SaslAuthenticateResponseData authenticate(
      WireClient client, String mechanism, String name, String password) {
    SaslHandshakeResponseData handshake =
        client.call(new SaslHandshakeRequestData().setMechanism(mechanism), 1);
    Requests.assertError(handshake.errorCode(), Errors.NONE);
    SaslClient sasl = createSaslClient(mechanism, name, password);
    SaslAuthenticateResponseData response = new SaslAuthenticateResponseData();
    try {
      while (response.errorCode() == Errors.NONE.code()) {
        byte[] message = sasl.evaluateChallenge(response.authBytes());
        if (sasl.isComplete()) {
          break;
        }
        response = client.call(new SaslAuthenticateRequestData().setAuthBytes(message), 2);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return response;
  }

  /** Connects to the leader of partition 0. */
  WireClient logIn(String name) {
    return logIn(name, cluster.getShard(0).leaderId());
  }

  WireClient logIn(String name, int nodeId) {
    return logIn(name, cluster.connect(nodeId));
  }

  static WireClient logIn(String name, WireClient client) {
    Requests.assertError(
        authenticate(client, "SCRAM-SHA-256", name, PASSWORD).errorCode(), Errors.NONE);
    return client;
  }

  static List<AccessRule> createRules(
      Resource resource, String name, AccessOperation... operations) {
    return Stream.of(operations)
        .map(operation -> new AccessRule(Subject.parse("user:" + USER), operation, resource, name))
        .toList();
  }

  void addRules(Resource resource, String name, AccessOperation... operations) {
    changeAccess(new AccessChange.AddRules(createRules(resource, name, operations)));
  }

  void updateUser(UnaryOperator<User> update) {
    User user = getMetadata().getAccessControl().getUser(USER);
    changeAccess(new AccessChange.UpdateUser(user, update.apply(user)));
  }

  void changeAccess(AccessChange change) {
    CommandResult result =
        cluster.getNodes().getMetadataCluster().executeCommand(0, new Command.ChangeAccess(change));
    assertThat(result.isOk()).as(result.message()).isTrue();
    cluster.runFor(Duration.ofMillis(100));
  }

  ClusterMetadata getMetadata() {
    return cluster.getNodes().getMetadata();
  }

  /** Returns how many connections all nodes have closed for {@code reason}. */
  int countCloses(String reason) {
    cluster.runFor(Duration.ofMillis(100));
    return IntStream.range(0, KafkaCluster.NODE_COUNT)
        .map(id -> (int) cluster.getCount(id, "onelog.kafka.connections.closed", "reason", reason))
        .sum();
  }
}
