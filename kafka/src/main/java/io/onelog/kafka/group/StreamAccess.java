package io.onelog.kafka.group;

import io.onelog.metadata.MetadataView;
import io.onelog.metadata.access.AccessOperation;
import io.onelog.metadata.access.Resource;
import io.onelog.metadata.access.User;
import io.onelog.security.Authorizer;
import io.onelog.security.Permissions;
import io.onelog.security.Principal;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Evaluates the access rules for members, which are saved with the name of their user. */
final class StreamAccess {
  private final MetadataView view;
  private final Authorizer authorizer;

  StreamAccess(MetadataView view) {
    this.view = view;
    this.authorizer = new Authorizer(view);
  }

  /** Returns a test of stream names. A null {@code userName} is allowed everything. */
  Predicate<String> createFilter(@Nullable String userName, AccessOperation operation) {
    if (userName == null) {
      return _ -> true;
    }
    User user = view.getMetadata().getAccessControl().getUser(userName);
    if (user == null) {
      return _ -> false;
    }
    Permissions permissions = authorizer.getPermissions(new Principal.AuthenticatedUser(user));
    return name -> permissions.isAllowed(operation, Resource.STREAM, name);
  }
}
