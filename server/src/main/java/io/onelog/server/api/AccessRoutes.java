package io.onelog.server.api;

import static io.onelog.server.http.Permission.DESCRIBE_SECURITY;
import static io.onelog.server.http.Permission.MANAGE_SECURITY;
import static java.util.Objects.requireNonNullElse;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.access.AccessChange;
import io.onelog.metadata.access.AccessControl;
import io.onelog.metadata.access.AccessRule;
import io.onelog.metadata.access.ScramCredential;
import io.onelog.metadata.access.Subject;
import io.onelog.metadata.access.User;
import io.onelog.security.Authorizer;
import io.onelog.security.Permissions;
import io.onelog.security.Principal;
import io.onelog.security.Scram;
import io.onelog.server.http.ApiException;
import io.onelog.server.http.ApiException.Code;
import io.onelog.server.http.ApiRequest;
import io.onelog.server.http.MainLoop;
import io.onelog.server.http.Routes;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Supplier;

/** Users and access rules. */
final class AccessRoutes {
  private static final User.Login NO_LOGIN = new User.Login(List.of(), false);

  private final ApiContext context;
  private final MainLoop mainLoop;

  AccessRoutes(ApiContext context) {
    this.context = context;
    mainLoop = context.mainLoop();
  }

  void addRoutes(Routes routes) {
    routes.addRoute("GET", "/v1/users", DESCRIBE_SECURITY, _ -> listUsers());
    routes.addRoute("POST", "/v1/users/{name}", MANAGE_SECURITY, this::createUser);
    routes.addRoute("PUT", "/v1/users/{name}", MANAGE_SECURITY, this::updateUser);
    routes.addRoute("DELETE", "/v1/users/{name}", MANAGE_SECURITY, this::deleteUser);
    routes.addRoute("GET", "/v1/rules", DESCRIBE_SECURITY, _ -> listRules());
    routes.addRoute("POST", "/v1/rules/add", MANAGE_SECURITY, this::addRules);
    routes.addRoute("POST", "/v1/rules/remove", MANAGE_SECURITY, this::removeRules);
    routes.addUnloggedRoute("POST", "/v1/rules/check", DESCRIBE_SECURITY, this::checkRules);
  }

  private UserDocument.Listing listUsers() {
    AccessControl access = context.fetchCurrentMetadata().getAccessControl();
    return new UserDocument.Listing(
        access.version(), access.users().values().stream().map(UserDocument::of).toList());
  }

  private UserDocument createUser(ApiRequest request) {
    User user =
        applySettings(
            request.getPathParameter("name"),
            request.readBody(UserDocument.Settings.class),
            NO_LOGIN,
            List.of(),
            User.Quota.UNLIMITED);
    UserDocument document = UserDocument.of(user);
    submitChange(request, new AccessChange.CreateUser(user), "created " + document);
    return document;
  }

  private UserDocument updateUser(ApiRequest request) {
    // The barrier makes a change visible that was made through another node a moment ago.
    mainLoop.submitCommand(new Command.Barrier());
    User current = findUser(mainLoop.getMetadata(), request.getPathParameter("name"));
    UserDocument.Settings settings = request.readBody(UserDocument.Settings.class);
    User user =
        applySettings(current.name(), settings, current.login(), current.roles(), current.quota());
    UserDocument document = UserDocument.of(user);
    String subject = user.login().equals(current.login()) ? "the settings" : "the login";
    submitChange(
        request,
        new AccessChange.UpdateUser(current, user),
        "changed " + subject + " of " + document);
    if (settings.password() != null || settings.roles() != null || settings.certificate() != null) {
      Enforcement.awaitEnforcement(context, null);
    }
    return document;
  }

  private RuleDocument.Version deleteUser(ApiRequest request) {
    mainLoop.submitCommand(new Command.Barrier());
    return withdrawAccess(
        () -> {
          String name = findUser(mainLoop.getMetadata(), request.getPathParameter("name")).name();
          return submitChange(
              request, new AccessChange.DeleteUser(name), "deleted user '" + name + "'");
        });
  }

  /** Hashes a new password on the request's own thread. */
  private static User applySettings(
      String name,
      UserDocument.Settings settings,
      User.Login login,
      List<String> roles,
      User.Quota quota) {
    List<ScramCredential> credentials = login.credentials();
    if (settings.password() != null) {
      credentials =
          settings.password().isEmpty()
              ? List.of()
              : Scram.hashPassword(settings.password(), new SecureRandom());
    }
    try {
      return new User(
          name,
          requireNonNullElse(settings.roles(), roles),
          new User.Login(
              credentials, requireNonNullElse(settings.certificate(), login.acceptsCertificate())),
          new User.Quota(
              requireNonNullElse(settings.writeBytesPerSecond(), quota.writeBytesPerSecond()),
              requireNonNullElse(settings.readBytesPerSecond(), quota.readBytesPerSecond())),
          0);
    } catch (IllegalArgumentException e) {
      throw new ApiException(Code.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
  }

  private RuleDocument.Listing listRules() {
    AccessControl access = context.fetchCurrentMetadata().getAccessControl();
    return new RuleDocument.Listing(
        access.version(), access.rules().stream().map(RuleDocument::of).toList());
  }

  private RuleDocument.Version addRules(ApiRequest request) {
    List<AccessRule> rules = readRules(request);
    return submitChange(request, new AccessChange.AddRules(rules), "added the rules " + rules);
  }

  private RuleDocument.Version removeRules(ApiRequest request) {
    List<AccessRule> rules = readRules(request);
    return withdrawAccess(
        () ->
            submitChange(
                request, new AccessChange.RemoveRules(rules), "removed the rules " + rules));
  }

  /** A repetition of a pending removal finds nothing to remove, and must report pending too. */
  private RuleDocument.Version withdrawAccess(Supplier<RuleDocument.Version> removal) {
    try {
      RuleDocument.Version version = removal.get();
      Enforcement.awaitEnforcement(context, null);
      return version;
    } catch (ApiException e) {
      if (e.getCode() == Code.NOT_FOUND) {
        Enforcement.awaitEnforcement(context, null);
      }
      throw e;
    }
  }

  private static List<AccessRule> readRules(ApiRequest request) {
    return request.readBody(RuleDocument.Batch.class).rules().stream()
        .map(RuleDocument::toRule)
        .toList();
  }

  private RuleDocument.Verdict checkRules(ApiRequest request) {
    RuleDocument.Query query = request.readBody(RuleDocument.Query.class);
    ClusterMetadata metadata = context.fetchCurrentMetadata();
    MutableMetadataView view = new MutableMetadataView();
    view.publish(metadata);
    Subject subject = Subject.parse(query.subject());
    Principal principal =
        subject.kind() == Subject.Kind.DEVICE
            ? new Principal.Device(subject.name())
            : new Principal.AuthenticatedUser(findUser(metadata, subject.name()));
    Permissions permissions =
        new Authorizer(view)
            .getPermissions(principal, requireNonNullElse(query.clientId(), subject.name()));
    String topic = requireNonNullElse(query.topic(), "");
    return switch (query.action()) {
      case CONNECT -> new RuleDocument.Verdict(permissions.canConnect(), null);
      case SUBSCRIBE ->
          new RuleDocument.Verdict(
              permissions.canConnect() && permissions.canSubscribe(topic), null);
      case PUBLISH -> {
        StreamInfo stream = metadata.findStreamForTopic(topic);
        yield new RuleDocument.Verdict(
            permissions.canConnect() && permissions.canPublish(topic),
            stream == null ? null : stream.name());
      }
    };
  }

  private RuleDocument.Version submitChange(
      ApiRequest request, AccessChange change, String description) {
    request.setChangeDescription(description);
    return new RuleDocument.Version(
        mainLoop.submitCommand(new Command.ChangeAccess(change)).value());
  }

  private static User findUser(ClusterMetadata metadata, String name) {
    User user = metadata.getAccessControl().getUser(name);
    if (user == null) {
      throw new ApiException(Code.NOT_FOUND, "user '" + name + "' does not exist");
    }
    return user;
  }
}
