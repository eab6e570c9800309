package io.onelog.security;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataView;

/** Evaluates the access rules of a metadata view. Confined to the view's loop. */
public final class Authorizer {
  private final MetadataView view;
  private ClusterMetadata checkedMetadata;
  private RuleIndex index;

  public Authorizer(MetadataView view) {
    this.view = view;
    checkedMetadata = view.getMetadata();
    index = new RuleIndex(checkedMetadata, null);
  }

  /** Returns the permissions of a Kafka or HTTP client, which has no client id. */
  public Permissions getPermissions(Principal principal) {
    return getPermissions(principal, "");
  }

  /** Returns the permissions of an MQTT connection. They follow later changes by themselves. */
  public Permissions getPermissions(Principal principal, String clientId) {
    return new Permissions(this, principal, clientId);
  }

  /**
   * Calls {@code listener} whenever an answer may have changed: after a change of users or rules,
   * and after the creation or deletion of a stream. The owner of connections then closes those
   * whose permissions are {@linkplain Permissions#isRevoked revoked}.
   */
  public void addChangeListener(Runnable listener) {
    RuleIndex[] announcedIndex = {getIndex()};
    view.addListener(
        _ -> {
          if (!getIndex().equals(announcedIndex[0])) {
            announcedIndex[0] = index;
            listener.run();
          }
        });
  }

  /** See {@link MetadataView#isUpToDate()}. */
  public boolean isUpToDate() {
    return view.isUpToDate();
  }

  /** Reads the view on each call, so that no answer depends on the order of its listeners. */
  @SuppressWarnings("ReferenceEquality") // Images are immutable, and this is the hot path.
  RuleIndex getIndex() {
    ClusterMetadata metadata = view.getMetadata();
    if (metadata != checkedMetadata) {
      checkedMetadata = metadata;
      if (!index.isCurrent(metadata)) {
        index = new RuleIndex(metadata, index);
      }
    }
    return index;
  }
}
