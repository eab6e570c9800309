package io.onelog.session.server.shard;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.access.User;
import io.onelog.security.Authorizer;
import io.onelog.security.Permissions;
import io.onelog.security.Principal;
import io.onelog.session.CloseReason;
import io.onelog.session.ConnectOptions;
import io.onelog.session.Will;
import io.onelog.session.server.state.Credential;
import io.onelog.session.server.state.Session;
import io.onelog.stream.mapping.TopicResolver;
import io.onelog.stream.record.Slice;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Decides who may own a session, and what a session may receive and publish as its will. The
 * decisions follow the current rules and change no state, so a subscription that a rule no longer
 * covers works again when the rule returns.
 */
public final class SessionAccess {
  private final MetadataView view;
  private final Authorizer authorizer;
  private final TopicResolver resolver;

  /** Creates the checks of one node. */
  public SessionAccess(MetadataView view) {
    this.view = view;
    authorizer = new Authorizer(view);
    resolver = new TopicResolver(view);
  }

  /**
   * Returns whether a gateway with stale metadata may get its lease from a session shard. One that
   * has no leader in the image may still have its old leader and a quorum beyond a partition.
   */
  public boolean mayRenewLeasesWithoutController() {
    StreamInfo sessions = view.getMetadata().getSessionStream();
    return !isUpToDate()
        || (sessions != null && !sessions.shards().stream().allMatch(ShardInfo::hasLeader));
  }

  /** Returns whether a denial may be final. See {@link MetadataView#isUpToDate}. */
  public boolean isUpToDate() {
    return view.isUpToDate();
  }

  /** Returns a number that rises with each change of users, rules or the set of streams. */
  public long getVersion() {
    ClusterMetadata metadata = view.getMetadata();
    return metadata.getAccessControl().version()
        + metadata.getNextStreamId()
        + metadata.getDeletedStreamCount();
  }

  /**
   * Returns why a connect with {@code options} is refused, or null. The password comes first, so a
   * client without it learns nothing about the client id.
   */
  public @Nullable CloseReason checkConnect(
      ConnectOptions options, Credential credential, @Nullable Session session) {
    Principal principal = options.login().principal();
    byte[] passwordDigest = options.login().passwordDigest();
    if (passwordDigest != null && !credential.matchesPassword(passwordDigest)) {
      return CloseReason.BAD_PASSWORD;
    }
    if (options.login().denial() != null) {
      return options.login().denial();
    }
    if (credential.isRevoked()) {
      return CloseReason.REVOKED;
    }
    if (principal instanceof Principal.AuthenticatedUser) {
      if (credential.hasPassword()) {
        return CloseReason.FOREIGN_CLIENT_ID;
      }
      // This node's metadata is older or newer than the gateway's. A retry finds them equal.
      if (authorizer.getPermissions(principal).isRevoked()) {
        return CloseReason.SERVER_BUSY;
      }
    }
    if (session != null && !canTakeOver(principal, session.getPrincipal())) {
      return CloseReason.FOREIGN_CLIENT_ID;
    }
    return session != null && isWillDeniedByStaleRules(session) ? CloseReason.SERVER_BUSY : null;
  }

  /** Returns whether the will of {@code session} may be neither published nor discarded yet. */
  public boolean isWillDeniedByStaleRules(Session session) {
    Will will = session.getWill();
    return will != null && !isUpToDate() && !canPublish(session, will.message().topic());
  }

  public boolean canSubscribe(Session session, String filter) {
    return session.isAnonymous() || getPermissions(session).canSubscribe(filter);
  }

  /** A record of the catch-all stream follows the rules of the stream that has its topic now. */
  public boolean canReceive(Session session, int streamId, String topic) {
    if (session.isAnonymous()) {
      return true;
    }
    Slice topicBytes = new Slice().wrap(topic.getBytes(StandardCharsets.UTF_8));
    StreamInfo stream = view.getMetadata().getStream(streamId);
    int ownerId =
        stream != null && stream.config().template().isCatchAll()
            ? resolver.findOwnerOfCatchAllKey(topicBytes)
            : TopicResolver.NO_STREAM;
    return getPermissions(session)
        .canReceive(ownerId == TopicResolver.NO_STREAM ? streamId : ownerId, topicBytes);
  }

  /** See {@link Permissions#canReceiveAll}. */
  public boolean canReceiveAll(Session session, String filter, int streamId) {
    return getPermissions(session).canReceiveAll(filter, streamId);
  }

  /**
   * A will outlasts a change of its user's login, but not its deletion, and follows that user's
   * current rules.
   */
  public boolean canPublish(Session session, String topic) {
    Principal principal = session.getPrincipal();
    if (principal instanceof Principal.AuthenticatedUser owner) {
      User user = view.getMetadata().getAccessControl().getUser(principal.name());
      if (user != null && !isPredecessor(owner, user)) {
        principal = new Principal.AuthenticatedUser(user);
      }
    }
    return session.isAnonymous()
        ? view.getMetadata().findEventStreamForTopic(topic) == null
        : authorizer.getPermissions(principal, session.getClientId()).canPublish(topic);
  }

  /** Returns whether the session's user was deleted, and another user now has its name. */
  public boolean isUserReplaced(Session session) {
    if (!(session.getPrincipal() instanceof Principal.AuthenticatedUser owner)) {
      return false;
    }
    User user = view.getMetadata().getAccessControl().getUser(owner.name());
    return user != null && isPredecessor(owner, user);
  }

  private static boolean isPredecessor(Principal.AuthenticatedUser owner, User user) {
    return owner.loginVersion() < user.firstLoginVersion();
  }

  /** Returns whether the session's user was deleted, or has had its password changed. */
  public boolean hasStaleLogin(Session session) {
    return getPermissions(session).isRevoked();
  }

  /** Not kept per session: two small objects for each of millions cost more than creating them. */
  private Permissions getPermissions(Session session) {
    return authorizer.getPermissions(session.getPrincipal(), session.getClientId());
  }

  /**
   * A session from before authentication was switched on goes to whoever may use its client id. A
   * listener without authentication is trusted with everything.
   */
  private static boolean canTakeOver(Principal principal, Principal owner) {
    return principal instanceof Principal.Anonymous
        || owner instanceof Principal.Anonymous
        || (principal.getClass().equals(owner.getClass()) && principal.name().equals(owner.name()));
  }
}
