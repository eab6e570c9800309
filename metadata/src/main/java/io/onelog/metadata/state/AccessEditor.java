package io.onelog.metadata.state;

import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommandResult.Status;
import io.onelog.metadata.access.AccessChange;
import io.onelog.metadata.access.AccessControl;
import io.onelog.metadata.access.AccessRule;
import io.onelog.metadata.access.Subject;
import io.onelog.metadata.access.User;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Applies one {@link AccessChange} to a copy of the users and rules. */
public final class AccessEditor {
  /** Every change sends all users and rules to every node, so their number is limited. */
  static final int MAX_USER_COUNT = 1_000;

  static final int MAX_RULE_COUNT = 5_000;

  private final AccessControl base;
  private final boolean recordsFirstLogin;
  private final SortedMap<String, User> users;
  private final Set<AccessRule> rules;
  private String decoyKey;

  private AccessEditor(AccessControl base, boolean recordsFirstLogin) {
    this.recordsFirstLogin = recordsFirstLogin;
    this.base = base;
    users = new TreeMap<>(base.users());
    rules = new LinkedHashSet<>(base.rules());
    decoyKey = base.decoyKey();
  }

  /**
   * Passes the changed state to {@code onAccepted} unless {@code change} is refused.
   *
   * @param recordsFirstLogin whether a new user gets a {@link User#firstLoginVersion}
   * @return the outcome, whose value is the new version
   */
  public static CommandResult applyChange(
      AccessControl base,
      AccessChange change,
      boolean recordsFirstLogin,
      Consumer<AccessControl> onAccepted) {
    AccessEditor editor = new AccessEditor(base, recordsFirstLogin);
    CommandResult result = editor.editCopy(change);
    return result.isOk() ? editor.commitCopy(onAccepted) : result;
  }

  private CommandResult editCopy(AccessChange change) {
    return switch (change) {
      case AccessChange.CreateUser(User user) ->
          users.containsKey(user.name())
              ? refuseUser(Status.ALREADY_EXISTS, user.name(), "already exists")
              : putUser(user);
      case AccessChange.UpdateUser(User expected, User user) ->
          expected.equals(users.get(user.name()))
              ? putUser(user)
              : refuseUser(Status.CONFLICT, user.name(), "was changed by another request");
      case AccessChange.DeleteUser(String name) -> deleteUser(name);
      case AccessChange.AddRules(List<AccessRule> added) -> {
        rules.addAll(added);
        yield CommandResult.OK;
      }
      case AccessChange.RemoveRules(List<AccessRule> removed) -> removeRules(removed);
      case AccessChange.InitializeDecoyKey(String key) -> initializeDecoyKey(key);
      case AccessChange.BootstrapAdministrator(User user, boolean isReset) ->
          isReset || !base.hasAdministrator()
              ? putUser(user)
              : CommandResult.createFailure(Status.ALREADY_EXISTS, "an administrator exists");
    };
  }

  private CommandResult initializeDecoyKey(String key) {
    if (!decoyKey.isEmpty()) {
      return CommandResult.createFailure(Status.ALREADY_EXISTS, "decoyKey is already set");
    }
    decoyKey = key;
    return CommandResult.OK;
  }

  private CommandResult putUser(User user) {
    User previous = users.get(user.name());
    long firstLoginVersion = recordsFirstLogin ? base.version() + 1 : 0;
    users.put(
        user.name(),
        user.withLoginVersions(
            previous != null && previous.login().equals(user.login())
                ? previous.loginVersion()
                : base.version() + 1,
            previous == null ? firstLoginVersion : previous.firstLoginVersion()));
    return CommandResult.OK;
  }

  private CommandResult deleteUser(String name) {
    if (users.remove(name) == null) {
      return refuseUser(Status.NOT_FOUND, name, "does not exist");
    }
    Subject subject = new Subject(Subject.Kind.USER, name);
    rules.removeIf(rule -> rule.subject().equals(subject));
    return CommandResult.OK;
  }

  private CommandResult removeRules(List<AccessRule> removed) {
    for (AccessRule rule : removed) {
      if (!rules.contains(rule)) {
        return CommandResult.createFailure(Status.NOT_FOUND, "rule '" + rule + "' does not exist");
      }
    }
    removed.forEach(rules::remove);
    return CommandResult.OK;
  }

  private CommandResult commitCopy(Consumer<AccessControl> onAccepted) {
    if (users.size() > MAX_USER_COUNT || rules.size() > MAX_RULE_COUNT) {
      return CommandResult.createFailure(
          Status.LIMIT_EXCEEDED,
          "a cluster holds at most %d users and %d rules"
              .formatted(MAX_USER_COUNT, MAX_RULE_COUNT));
    }
    AccessControl changed =
        new AccessControl(
            base.version() + 1, Collections.unmodifiableMap(users), List.copyOf(rules), decoyKey);
    if (base.hasAdministrator() && !changed.hasAdministrator()) {
      return CommandResult.createFailure(
          Status.UNSAFE, "the change would leave the cluster without an administrator");
    }
    onAccepted.accept(changed);
    return CommandResult.createSuccess(changed.version());
  }

  private static CommandResult refuseUser(Status status, String name, String reason) {
    return CommandResult.createFailure(status, "user '" + name + "' " + reason);
  }
}
