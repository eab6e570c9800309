package io.onelog.server.process;

import static java.util.Objects.requireNonNull;

import io.onelog.core.PasswordFiles;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.access.AccessChange;
import io.onelog.metadata.access.AccessControl;
import io.onelog.metadata.access.User;
import io.onelog.security.Scram;
import io.onelog.security.SecurityConfig;
import io.onelog.server.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates the user {@code admin} from {@code security.admin_password_file} if the cluster has no
 * administrator, or resets its password if the configuration asks for that. Whoever can change a
 * node's configuration can read its data anyway, so this grants nothing new.
 */
final class AdministratorBootstrap {
  private static final Logger LOGGER = LoggerFactory.getLogger(AdministratorBootstrap.class);
  private static final String USER_NAME = "admin";
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private final SecurityConfig config;
  private final boolean hasGatewayPrivilege;
  private final @Nullable User administrator;
  private volatile boolean isResetPending;
  private boolean hasStarted;

  /**
   * Reads and hashes the password, which blocks. Throws {@link ConfigException}.
   *
   * @param hasGatewayPrivilege whether the controller refuses this node's changes of users
   */
  AdministratorBootstrap(SecurityConfig config, boolean hasGatewayPrivilege) {
    this.config = config;
    this.hasGatewayPrivilege = hasGatewayPrivilege;
    if (hasGatewayPrivilege && config.resetsAdminPassword()) {
      throw new ConfigException(
          "security.reset_admin_password needs a node with the storage or controller role");
    }
    Path file = hasGatewayPrivilege ? null : config.adminPasswordFile();
    // The file may be deleted once the administrator exists.
    boolean hasFile = file != null && !Files.notExists(file);
    if (config.resetsAdminPassword() && !hasFile) {
      throw new ConfigException(
          "security.reset_admin_password needs the new password in security.admin_password_file");
    }
    administrator = hasFile ? createAdministrator(readLogin(requireNonNull(file))) : null;
    isResetPending = config.resetsAdminPassword();
  }

  /** Returns the user of a reset that has no final result yet, or else null. Thread-safe. */
  @Nullable User getPendingReset() {
    return isResetPending ? administrator : null;
  }

  /** Call it on {@code loop}, to which {@code metadata} is confined. */
  void start(EventLoop loop, MetadataClient metadata) {
    Consumer<ClusterMetadata> startIfRegistered =
        image -> {
          if (!hasStarted && image.getVersion() > 0) {
            hasStarted = true;
            if (config.authenticatesKafka() && !hasGatewayPrivilege) {
              DecoyKeyInitializer.initializeKey(loop, metadata);
            }
            checkAdministrator(loop, metadata);
          }
        };
    metadata.addListener(startIfRegistered);
    startIfRegistered.accept(metadata.getMetadata());
  }

  private void checkAdministrator(EventLoop loop, MetadataClient metadata) {
    if (metadata.getMetadata().getAccessControl().hasAdministrator()
        && !config.resetsAdminPassword()) {
      return;
    }
    if (administrator != null) {
      submitUser(loop, metadata, administrator);
    } else if (config.authenticatesHttp()) {
      LOGGER.warn(
          "The cluster has no administrator yet; start a storage node with security.admin_password_file");
    }
  }

  private void submitUser(EventLoop loop, MetadataClient metadata, User user) {
    boolean isReset = config.resetsAdminPassword();
    metadata.submit(
        new Command.ChangeAccess(new AccessChange.BootstrapAdministrator(user, isReset)),
        result -> {
          switch (result.status()) {
            case OK -> logSuccess(isReset);
            case ALREADY_EXISTS -> LOGGER.debug("Another node has created the administrator");
            case TIMEOUT, OVERLOADED -> {
              loop.schedule(RETRY_INTERVAL, () -> submitUser(loop, metadata, user));
              return;
            }
            default -> LOGGER.error("Cannot save the user '{}': {}", USER_NAME, result.message());
          }
          isResetPending = false;
        });
  }

  private static void logSuccess(boolean isReset) {
    if (isReset) {
      LOGGER.warn(
          "Reset the password of '{}'; unset security.reset_admin_password before the next start",
          USER_NAME);
    } else {
      LOGGER.info("Created the administrator '{}' from security.admin_password_file", USER_NAME);
    }
  }

  private static User createAdministrator(User.Login login) {
    return new User(USER_NAME, List.of(AccessControl.ADMIN_ROLE), login, User.Quota.UNLIMITED, 0);
  }

  private static User.Login readLogin(Path file) {
    try {
      String password = PasswordFiles.parsePassword(Files.readString(file));
      return new User.Login(Scram.hashPassword(password, new SecureRandom()), false);
    } catch (IOException e) {
      throw new ConfigException("cannot read security.admin_password_file: " + e, e);
    } catch (IllegalArgumentException e) {
      throw new ConfigException("security.admin_password_file " + file + ": " + e.getMessage(), e);
    }
  }
}
