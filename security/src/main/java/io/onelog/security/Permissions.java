package io.onelog.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.metadata.access.AccessOperation;
import io.onelog.metadata.access.Resource;
import io.onelog.metadata.access.User;
import io.onelog.stream.record.Slice;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What one client may do, always under the latest metadata image. Confined to the loop of its
 * {@link Authorizer}.
 */
public final class Permissions {
  private static final String SHARE_PREFIX = "$share/";

  private final Authorizer authorizer;
  private final Principal principal;
  private final Bindings bindings;
  private Grants grants;

  Permissions(Authorizer authorizer, Principal principal, String clientId) {
    this.authorizer = authorizer;
    this.principal = principal;
    bindings = new Bindings(principal.name(), clientId);
    grants = authorizer.getIndex().getGrants(principal);
  }

  public Principal getPrincipal() {
    return principal;
  }

  /** Returns the current record of a user, or null for a revoked user or another principal. */
  public @Nullable User findUser() {
    return principal instanceof Principal.AuthenticatedUser user
        ? authorizer.getIndex().findUser(user)
        : null;
  }

  /** Returns whether the user was deleted or its password changed. It may then do nothing. */
  public boolean isRevoked() {
    return principal instanceof Principal.AuthenticatedUser && findUser() == null;
  }

  /** Returns whether a denial may be final. See {@link Authorizer#isUpToDate}. */
  public boolean isUpToDate() {
    return authorizer.isUpToDate();
  }

  /** Returns whether everything is allowed, as it is for an administrator. */
  public boolean isUnrestricted() {
    return getGrants().isUnrestricted();
  }

  /**
   * Returns whether {@code operation} is allowed on the whole of the resource called {@code name}.
   * A rule for some keys of a stream allows only {@link AccessOperation#DESCRIBE} here.
   */
  public boolean isAllowed(AccessOperation operation, Resource resource, String name) {
    for (CompiledRule rule : getGrants().getRules()) {
      if (rule.appliesTo(operation, resource)
          && (operation == AccessOperation.DESCRIBE || rule.coversEveryKey())
          && bindings.matchesName(rule.getName(), name)) {
        return true;
      }
    }
    return isUnrestricted();
  }

  /** Returns whether {@code operation} is allowed on every resource of a kind. */
  public boolean isAllowed(AccessOperation operation, Resource resource) {
    // Only the pattern * matches the empty name.
    return isAllowed(operation, resource, "");
  }

  /** Returns whether {@code operation} is allowed on the whole of at least one resource. */
  public boolean isAllowedOnAny(AccessOperation operation, Resource resource) {
    return isUnrestricted()
        || getGrants().getRules().stream()
            .anyMatch(
                rule ->
                    rule.appliesTo(operation, resource)
                        && (operation == AccessOperation.DESCRIBE || rule.coversEveryKey()));
  }

  /** Returns whether the client may use its client id, and so take over that id's session. */
  public boolean canConnect() {
    return isAllowed(AccessOperation.WRITE, Resource.CLIENT, bindings.getClientId());
  }

  /**
   * Returns whether the client may publish to {@code topic}. It allocates nothing.
   *
   * @param streamId the stream to which {@code topic} has just been resolved
   */
  public boolean canPublish(int streamId, Slice topic) {
    return !StreamKind.fromStreamId(streamId).holdsEvents()
        && isTopicAllowed(AccessOperation.WRITE, streamId, topic);
  }

  /** Resolves {@code topic}, such as that of a will, and tests it. */
  public boolean canPublish(String topic) {
    return getGrants().getIndex().getMetadata().findEventStreamForTopic(topic) == null
        && isTopicAllowed(AccessOperation.WRITE, topic);
  }

  /**
   * Returns whether a message of the stream {@code streamId} may be delivered. A subscription can
   * outlive the rules and streams under which it was accepted, so each delivery is checked too.
   */
  public boolean canReceive(int streamId, Slice topic) {
    return isTopicAllowed(AccessOperation.READ, streamId, topic);
  }

  /** As {@link #canReceive(int, Slice)}, for the stream to which {@code topic} resolves now. */
  public boolean canReceive(String topic) {
    return isTopicAllowed(AccessOperation.READ, topic);
  }

  /**
   * Returns whether the client may receive every topic that the valid {@code filter} matches. For
   * {@code $share/GROUP/...} it must also be allowed to read the group, because a member takes
   * messages away from the others.
   */
  public boolean canSubscribe(String filter) {
    if (isUnrestricted()) {
      return true;
    }
    if (!filter.startsWith(SHARE_PREFIX)) {
      return canReceiveAll(filter);
    }
    int groupEnd = filter.indexOf('/', SHARE_PREFIX.length());
    return groupEnd >= 0
        && isAllowed(
            AccessOperation.READ, Resource.GROUP, filter.substring(SHARE_PREFIX.length(), groupEnd))
        && canReceiveAll(filter.substring(groupEnd + 1));
  }

  /**
   * Returns whether the client may receive all that the unshared {@code filter} matches in one
   * stream.
   */
  public boolean canReceiveAll(String filter, int streamId) {
    return isUnrestricted() || coversFilter(filter, id -> id == streamId);
  }

  private boolean canReceiveAll(String filter) {
    return coversFilter(filter, _ -> true);
  }

  /** Returns whether read rules cover {@code filter} in each stream whose id {@code isIncluded}. */
  private boolean coversFilter(String filter, IntPredicate isIncluded) {
    List<String> levels = List.of(filter.split("/", -1));
    StreamInfo catchAll = null;
    // The event streams come first, because other templates yield to theirs.
    for (StreamInfo stream : getGrants().getIndex().getMetadata().getStreams().reversed()) {
      if (stream.config().template().isCatchAll()) {
        catchAll = stream;
      } else if (!stream.isInternal()) {
        FilterScope scope = FilterScope.find(levels, stream.config().template());
        if (scope != null
            && isIncluded.test(stream.id())
            && !getReadGrants(stream).coversKeys(List.of(scope.keyLevel()), bindings)) {
          return false;
        }
        if (scope != null && scope.containsFilter()) {
          // Templates do not overlap, so the filter reaches no other stream.
          return true;
        }
      }
    }
    return catchAll != null
        && (!isIncluded.test(catchAll.id())
            || getReadGrants(catchAll).coversKeys(levels, bindings));
  }

  private Grants.StreamGrants getReadGrants(StreamInfo stream) {
    return Objects.requireNonNull(getGrants().getStreamGrants(AccessOperation.READ, stream.id()));
  }

  private boolean isTopicAllowed(AccessOperation operation, String topic) {
    if (isUnrestricted()) {
      return true;
    }
    StreamInfo stream = grants.getIndex().getMetadata().findStreamForTopic(topic);
    return stream != null
        && isTopicAllowed(operation, stream.id(), new Slice().wrap(topic.getBytes(UTF_8)));
  }

  private boolean isTopicAllowed(AccessOperation operation, int streamId, Slice topic) {
    Grants current = getGrants();
    if (current.isUnrestricted()) {
      return true;
    }
    Grants.StreamGrants streamGrants = current.getStreamGrants(operation, streamId);
    return streamGrants != null && streamGrants.matchesTopic(topic, bindings);
  }

  private Grants getGrants() {
    RuleIndex index = authorizer.getIndex();
    if (!index.equals(grants.getIndex())) {
      grants = index.getGrants(principal);
    }
    return grants;
  }
}
