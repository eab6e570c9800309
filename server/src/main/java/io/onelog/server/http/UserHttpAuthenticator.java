package io.onelog.server.http;

import io.onelog.core.net.PeerIdentity;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.security.AuthenticationResult;
import io.onelog.security.Authorizer;
import io.onelog.security.Permissions;
import io.onelog.security.Principal;
import io.onelog.security.UserAuthenticator;
import io.onelog.server.http.ApiException.Code;
import java.util.function.Predicate;

/** Authenticates HTTP requests as the controller's users, by password or else by certificate. */
public final class UserHttpAuthenticator implements HttpAuthenticator {
  private final MainLoop mainLoop;
  private final MetadataView metadata;
  private final UserAuthenticator users;

  /** Request threads check rules under its lock, so that they need not wait for the main loop. */
  private final MutableMetadataView view = new MutableMetadataView();

  private final Authorizer authorizer = new Authorizer(view);
  private volatile ClusterMetadata latestMetadata;

  /** Call it on the main loop, to which {@code metadata} and {@code users} are confined. */
  public UserHttpAuthenticator(MainLoop mainLoop, MetadataView metadata, UserAuthenticator users) {
    this.mainLoop = mainLoop;
    this.metadata = metadata;
    this.users = users;
    latestMetadata = metadata.getMetadata();
    metadata.addListener(image -> latestMetadata = image);
  }

  @Override
  public Caller authenticate(Credentials credentials) {
    boolean hadUsers = !latestMetadata.getAccessControl().users().isEmpty();
    return switch (checkCredentials(credentials)) {
      case AuthenticationResult.Accepted accepted -> new UserCaller(accepted.principal());
      // A new cluster creates its first administrator a moment after its nodes have registered.
      case AuthenticationResult.Refused.BAD_CREDENTIALS ->
          throw hadUsers
              ? new ApiException(Code.UNAUTHENTICATED, "wrong user name, password or certificate")
              : new ApiException(
                  Code.UNAVAILABLE,
                  "the cluster has no users yet; a node with security.admin_password_file creates the first");
      case AuthenticationResult.Refused.UNAVAILABLE ->
          throw new ApiException(
              Code.UNAVAILABLE,
              "cannot check credentials now: the node does not reach the controller,"
                  + " the cluster is being restored, or too many password checks are waiting");
    };
  }

  private AuthenticationResult checkCredentials(Credentials credentials) {
    String name = credentials.userName();
    String password = credentials.password();
    if (name != null && password != null) {
      return mainLoop.awaitResult(
          callback -> users.authenticatePassword(name, password, credentials.host(), callback));
    }
    PeerIdentity peer = credentials.peerIdentity();
    if (peer != null && peer.kind() == PeerIdentity.Kind.USER) {
      return mainLoop.runTask(() -> users.authenticateCertificate(peer.name()));
    }
    throw new ApiException(Code.UNAUTHENTICATED, "this path needs a user name and a password");
  }

  private boolean testPermissions(Principal principal, Predicate<Permissions> test) {
    synchronized (view) {
      view.publish(latestMetadata);
      return test.test(authorizer.getPermissions(principal));
    }
  }

  private final class UserCaller implements Caller {
    private final Principal principal;

    UserCaller(Principal principal) {
      this.principal = principal;
    }

    @Override
    public String getName() {
      return principal.name();
    }

    @Override
    public boolean isUpToDate() {
      return metadata.isUpToDate(latestMetadata.getVersion());
    }

    @Override
    public boolean isValid() {
      return !testPermissions(principal, Permissions::isRevoked);
    }

    @Override
    public boolean isAllowed(Permission permission, String resource) {
      return testPermissions(principal, granted -> permission.isGranted(granted, resource));
    }
  }
}
