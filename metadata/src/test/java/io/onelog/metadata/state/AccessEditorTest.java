package io.onelog.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.onelog.metadata.CommandResult.Status;
import io.onelog.metadata.access.AccessChange;
import io.onelog.metadata.access.AccessControl;
import io.onelog.metadata.access.AccessOperation;
import io.onelog.metadata.access.AccessRule;
import io.onelog.metadata.access.Resource;
import io.onelog.metadata.access.Subject;
import io.onelog.metadata.access.User;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccessEditorTest {
  private static final User.Login LOGIN = new User.Login(List.of(), true);
  private static final AccessRule RULE =
      new AccessRule(Subject.parse("user:u"), AccessOperation.READ, Resource.STREAM, "readings");

  private AccessControl access = AccessControl.INITIAL;

  @Test
  void shouldBootstrapOnlyFirstAdministratorUnlessReset() {
    User admin = createUser("admin", "admin");
    assertThat(applyChange(new AccessChange.CreateUser(createUser("root", "admin"))))
        .isEqualTo(Status.OK);

    assertThat(applyChange(new AccessChange.BootstrapAdministrator(admin, false)))
        .isEqualTo(Status.ALREADY_EXISTS);
    assertThat(applyChange(new AccessChange.BootstrapAdministrator(admin, true)))
        .isEqualTo(Status.OK);
    assertThat(access.users()).containsOnlyKeys("admin", "root");
  }

  @Test
  void shouldKeepLastAdministrator() {
    applyChange(new AccessChange.BootstrapAdministrator(createUser("admin", "admin"), false));
    User admin = access.getUser("admin");
    User.Login noLogin = new User.Login(List.of(), false);

    assertThat(
            Stream.<AccessChange>of(
                    new AccessChange.DeleteUser("admin"),
                    new AccessChange.UpdateUser(admin, admin.withRoles(List.of())),
                    new AccessChange.UpdateUser(admin, admin.withLogin(noLogin)))
                .map(this::applyChange))
        .containsOnly(Status.UNSAFE);
    assertThat(access.version()).isEqualTo(1);
  }

  @Test
  void shouldRefuseDuplicateUserAndStaleUpdate() {
    applyChange(new AccessChange.CreateUser(createUser("u")));
    User user = access.getUser("u");
    applyChange(new AccessChange.UpdateUser(user, user.withRoles(List.of("a"))));

    assertThat(applyChange(new AccessChange.CreateUser(user))).isEqualTo(Status.ALREADY_EXISTS);
    assertThat(applyChange(new AccessChange.UpdateUser(user, user))).isEqualTo(Status.CONFLICT);
    assertThat(access.getUser("u").loginVersion()).isEqualTo(user.loginVersion());
  }

  @Test
  void shouldDeleteRulesWithTheirUser() {
    applyChange(new AccessChange.CreateUser(createUser("u")));
    applyChange(new AccessChange.AddRules(List.of(RULE, RULE)));
    assertThat(access.rules()).containsOnlyOnce(RULE);

    applyChange(new AccessChange.DeleteUser("u"));

    assertThat(access.rules()).isEqualTo(AccessControl.INITIAL.rules());
  }

  @Test
  void shouldRemoveAllRulesOrNone() {
    List<AccessRule> rules = List.of(access.rules().getFirst(), RULE);

    assertThat(applyChange(new AccessChange.RemoveRules(rules))).isEqualTo(Status.NOT_FOUND);
    assertThat(access).isEqualTo(AccessControl.INITIAL);
  }

  @Test
  void shouldLimitRuleCount() {
    List<AccessRule> rules =
        IntStream.range(0, AccessEditor.MAX_RULE_COUNT)
            .mapToObj(
                i -> new AccessRule(RULE.subject(), AccessOperation.READ, Resource.GROUP, "g" + i))
            .toList();

    assertThat(applyChange(new AccessChange.AddRules(rules))).isEqualTo(Status.LIMIT_EXCEEDED);
  }

  @ParameterizedTest
  @CsvSource({
    "WRITE, GROUP, g, '#'",
    "READ, STREAM, '', '#'",
    "READ, STREAM, a*b, '#'",
    "READ, STREAM, {client_id}, '#'",
    "WRITE, CLIENT, {client_id}, '#'",
    "READ, STREAM, s, {clientid}",
    "READ, STREAM, s, {client_id}{principal}",
    "READ, STREAM, s, {client_id}{client_id}",
    "READ, STREAM, s, a/#/b",
    "READ, STREAM, s, a+",
    "READ, STREAM, s, ''",
    "MANAGE, STREAM, s, k",
    "MANAGE, CLUSTER, c, '#'"
  })
  void shouldRefuseInvalidRule(
      AccessOperation operation, Resource resource, String name, String key) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new AccessRule(RULE.subject(), operation, resource, name, key));
  }

  private static User createUser(String name, String... roles) {
    return new User(name, List.of(roles), LOGIN, User.Quota.UNLIMITED, 0);
  }

  private Status applyChange(AccessChange change) {
    return AccessEditor.applyChange(access, change, true, changed -> access = changed).status();
  }
}
