package io.onelog.metadata.access;

import static io.onelog.metadata.access.AccessOperation.DESCRIBE;
import static io.onelog.metadata.access.AccessOperation.READ;
import static io.onelog.metadata.access.AccessOperation.WRITE;

import io.onelog.core.codec.AddedIn;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All users and rules of a cluster.
 *
 * @param version counts the changes
 * @param users by ascending name; unmodifiable
 * @param rules in the order of their creation
 * @param decoyKey the secret from which the SCRAM salts of unknown users derive; empty until set
 */
public record AccessControl(
    long version,
    Map<String, User> users,
    List<AccessRule> rules,
    @AddedIn(formatVersion = 5) String decoyKey) {
  /** May do everything. It needs no rule, so no change of rules can lock its holders out. */
  public static final String ADMIN_ROLE = "admin";

  /** By default, may see the state of the cluster but no payload. */
  public static final String VIEWER_ROLE = "viewer";

  /** By default, may scrape metrics. */
  public static final String METRICS_ROLE = "metrics";

  /** Every authenticated device has this role. */
  public static final String DEVICE_ROLE = "device";

  /** The state of a new cluster. Its rules are ordinary ones, which can be removed. */
  public static final AccessControl INITIAL =
      new AccessControl(0, Map.of(), createInitialRules(), "");

  /**
   * The state of a cluster that forms at version 4 or later, whose viewers also see transactions.
   * An empty image has {@link #INITIAL}, so this needs another {@code version}.
   */
  public static final AccessControl INITIAL_FROM_V4 =
      new AccessControl(
          1,
          Map.of(),
          Stream.concat(
                  INITIAL.rules.stream(),
                  Stream.of(
                      new AccessRule(
                          Subject.forRole(VIEWER_ROLE), DESCRIBE, Resource.TRANSACTION, "*")))
              .toList(),
          "");

  public @Nullable User getUser(String name) {
    return users.get(name);
  }

  public boolean hasAdministrator() {
    return users.values().stream().anyMatch(User::isAdministrator);
  }

  /** Returns a copy without the passwords' keys and without {@code decoyKey}. */
  public AccessControl withoutSecrets() {
    Map<String, User> redactedUsers = new TreeMap<>();
    for (User user : users.values()) {
      List<ScramCredential> credentials =
          user.login().credentials().stream().map(ScramCredential::withoutKeys).toList();
      redactedUsers.put(
          user.name(),
          user.withLogin(new User.Login(credentials, user.login().acceptsCertificate())));
    }
    return new AccessControl(version, Collections.unmodifiableMap(redactedUsers), rules, "");
  }

  private static List<AccessRule> createInitialRules() {
    Subject device = Subject.forRole(DEVICE_ROLE);
    Subject viewer = Subject.forRole(VIEWER_ROLE);
    return List.of(
        new AccessRule(device, WRITE, Resource.CLIENT, "{principal}"),
        new AccessRule(device, WRITE, Resource.STREAM, "readings", "{client_id}"),
        new AccessRule(device, READ, Resource.STREAM, "commands", "{client_id}"),
        new AccessRule(viewer, DESCRIBE, Resource.CLUSTER, "*"),
        new AccessRule(viewer, DESCRIBE, Resource.STREAM, "*"),
        new AccessRule(viewer, DESCRIBE, Resource.GROUP, "*"),
        new AccessRule(viewer, DESCRIBE, Resource.CLIENT, "*"),
        new AccessRule(viewer, READ, Resource.METRICS, "*"),
        new AccessRule(Subject.forRole(METRICS_ROLE), READ, Resource.METRICS, "*"));
  }
}
