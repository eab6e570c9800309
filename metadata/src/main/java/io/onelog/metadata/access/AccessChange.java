package io.onelog.metadata.access;

import io.onelog.core.codec.TypeId;
import java.util.List;

/**
 * An atomic change of {@link AccessControl}. One that would remove the last administrator is
 * refused with {@code UNSAFE}.
 */
public sealed interface AccessChange {

  /** Adds {@code user}, unless the name is taken. */
  @TypeId(161)
  record CreateUser(User user) implements AccessChange {}

  /** Replaces a user. It is refused with {@code CONFLICT} unless {@code expected} is current. */
  @TypeId(162)
  record UpdateUser(User expected, User user) implements AccessChange {}

  /** Deletes a user and the rules that name it, so that a later namesake inherits nothing. */
  @TypeId(163)
  record DeleteUser(String name) implements AccessChange {}

  /** Adds those of {@code rules} that do not exist. */
  @TypeId(164)
  record AddRules(List<AccessRule> rules) implements AccessChange {}

  /** Removes {@code rules}. It is refused with {@code NOT_FOUND} if one does not exist. */
  @TypeId(165)
  record RemoveRules(List<AccessRule> rules) implements AccessChange {}

  /** Sets {@link AccessControl#decoyKey}. It is refused with {@code ALREADY_EXISTS} once set. */
  @TypeId(189)
  record InitializeDecoyKey(String key) implements AccessChange {}

  /**
   * Adds or replaces {@code user}, who is an administrator.
   *
   * @param isReset if false, it is refused with {@code ALREADY_EXISTS} once there is any
   *     administrator
   */
  @TypeId(166)
  record BootstrapAdministrator(User user, boolean isReset) implements AccessChange {}
}
