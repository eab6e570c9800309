package io.onelog.security;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.StreamKind;
import io.onelog.metadata.access.AccessChange;
import io.onelog.metadata.access.AccessOperation;
import io.onelog.metadata.access.AccessRule;
import io.onelog.metadata.access.Resource;
import io.onelog.metadata.access.ScramCredential;
import io.onelog.metadata.access.Subject;
import io.onelog.metadata.access.User;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import java.util.List;

/** A metadata view with the initial streams, whose users, rules and streams a test changes. */
final class AccessFixture {
  final MutableMetadataView view = new MutableMetadataView();
  final Authorizer authorizer = new Authorizer(view);

  private final ClusterMetadataBuilder builder =
      new ClusterMetadataBuilder().addNodes(3).addInitialStreams(1);

  AccessFixture() {
    view.publish(builder.build());
  }

  static User createUser(String name, List<ScramCredential> credentials, String... roles) {
    return new User(
        name, List.of(roles), new User.Login(credentials, false), User.Quota.UNLIMITED, 0);
  }

  void changeAccess(AccessChange change) {
    view.publish(builder.changeAccess(change).build());
  }

  void addRule(
      String subject, AccessOperation operation, Resource resource, String name, String key) {
    changeAccess(
        new AccessChange.AddRules(
            List.of(new AccessRule(Subject.parse(subject), operation, resource, name, key))));
  }

  Principal addUser(String name, String... roles) {
    changeAccess(new AccessChange.CreateUser(createUser(name, List.of(), roles)));
    return new Principal.AuthenticatedUser(getUser(name));
  }

  User getUser(String name) {
    return requireNonNull(view.getMetadata().getAccessControl().getUser(name));
  }

  void addStream(String name, String template) {
    view.publish(
        builder.addStream(view.getMetadata().getNextStreamId(), name, template, 1).build());
  }

  void addPresenceStream() {
    view.publish(
        builder
            .addStream(
                StreamKind.PRESENCE_EVENTS_ID, "onelog.presence", "$onelog/presence/{key}", 1)
            .build());
  }

  void removeStream(int streamId) {
    view.publish(builder.removeStream(streamId).build());
  }

  void publishUnchangedImage() {
    view.publish(builder.build());
  }

  Permissions connectDevice(String clientId) {
    return authorizer.getPermissions(new Principal.Device(clientId), clientId);
  }
}
