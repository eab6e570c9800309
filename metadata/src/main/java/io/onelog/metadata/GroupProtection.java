package io.onelog.metadata;

import io.onelog.core.codec.AddedIn;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What decides which records are kept for a group, and whether the group expires. A group from
 * before format version 4 decodes as established.
 *
 * @param isProvisional true until the group's activity spans {@link
 *     MetadataConfig#groupProtectionAge} or an operator protects it
 * @param firstActiveMs the controller's activity time when the group was created
 * @param subscribedStreamNames the streams to which members have subscribed, with or without a
 *     commit
 * @param releasedStreamIds the streams in which an operator has ended the group's retention hold
 * @param resumableStreamIds the released streams since whose release the group has been empty. The
 *     next subscription ends their release.
 * @param deletionTimesMsByName the controller's running time at the deletion of each stream that
 *     the group read while it had members. The group gets offset 0 in a new stream of that name.
 * @param keepsSubscriptions whether the subscriptions count while the group has neither members nor
 *     offsets. From cluster version 5, that is true of every group.
 * @param creatorName the user to whom the group's memory is charged, if one is known
 */
public record GroupProtection(
    @AddedIn(formatVersion = 4) boolean isProvisional,
    @AddedIn(formatVersion = 4) long firstActiveMs,
    @AddedIn(formatVersion = 4) Set<String> subscribedStreamNames,
    @AddedIn(formatVersion = 4) Set<Integer> releasedStreamIds,
    @AddedIn(formatVersion = 5) Set<Integer> resumableStreamIds,
    @AddedIn(formatVersion = 5) Map<String, Long> deletionTimesMsByName,
    @Since(ClusterVersion.V5) boolean keepsSubscriptions,
    @Since(ClusterVersion.V6) @Nullable String creatorName) {
  public GroupProtection {
    subscribedStreamNames = Collections.unmodifiableSet(new TreeSet<>(subscribedStreamNames));
    releasedStreamIds = Collections.unmodifiableSet(new TreeSet<>(releasedStreamIds));
    resumableStreamIds = Collections.unmodifiableSet(new TreeSet<>(resumableStreamIds));
    deletionTimesMsByName = Collections.unmodifiableMap(new TreeMap<>(deletionTimesMsByName));
  }

  public static GroupProtection createProvisional(long firstActiveMs) {
    return new GroupProtection(
        true, firstActiveMs, Set.of(), Set.of(), Set.of(), Map.of(), false, null);
  }

  public GroupProtection toEstablished() {
    return new GroupProtection(
        false,
        firstActiveMs,
        subscribedStreamNames,
        releasedStreamIds,
        resumableStreamIds,
        deletionTimesMsByName,
        keepsSubscriptions,
        creatorName);
  }

  public GroupProtection withKeptSubscriptions() {
    return new GroupProtection(
        isProvisional,
        firstActiveMs,
        subscribedStreamNames,
        releasedStreamIds,
        resumableStreamIds,
        deletionTimesMsByName,
        true,
        creatorName);
  }

  public GroupProtection withCreator(@Nullable String userName) {
    return new GroupProtection(
        isProvisional,
        firstActiveMs,
        subscribedStreamNames,
        releasedStreamIds,
        resumableStreamIds,
        deletionTimesMsByName,
        keepsSubscriptions,
        userName);
  }

  public GroupProtection withSubscribedStreamNames(Set<String> names) {
    return new GroupProtection(
        isProvisional,
        firstActiveMs,
        names,
        releasedStreamIds,
        resumableStreamIds,
        deletionTimesMsByName,
        keepsSubscriptions,
        creatorName);
  }

  /** Ignores those of {@code resumableIds} that are not in {@code releasedIds}. */
  public GroupProtection withReleases(Set<Integer> releasedIds, Set<Integer> resumableIds) {
    Set<Integer> retainedIds = new TreeSet<>(resumableIds);
    retainedIds.retainAll(releasedIds);
    return new GroupProtection(
        isProvisional,
        firstActiveMs,
        subscribedStreamNames,
        releasedIds,
        retainedIds,
        deletionTimesMsByName,
        keepsSubscriptions,
        creatorName);
  }

  /**
   * Returns this protection with a copy of {@link #deletionTimesMsByName} changed by {@code edit}.
   */
  public GroupProtection editDeletionTimes(Consumer<Map<String, Long>> edit) {
    Map<String, Long> timesMs = new TreeMap<>(deletionTimesMsByName);
    edit.accept(timesMs);
    return new GroupProtection(
        isProvisional,
        firstActiveMs,
        subscribedStreamNames,
        releasedStreamIds,
        resumableStreamIds,
        timesMs,
        keepsSubscriptions,
        creatorName);
  }
}
