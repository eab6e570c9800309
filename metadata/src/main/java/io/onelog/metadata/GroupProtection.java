package io.onelog.metadata;

import io.onelog.core.codec.AddedIn;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;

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
 */
public record GroupProtection(
    @AddedIn(formatVersion = 4) boolean isProvisional,
    @AddedIn(formatVersion = 4) long firstActiveMs,
    @AddedIn(formatVersion = 4) Set<String> subscribedStreamNames,
    @AddedIn(formatVersion = 4) Set<Integer> releasedStreamIds) {
  public GroupProtection {
    subscribedStreamNames = Collections.unmodifiableSet(new TreeSet<>(subscribedStreamNames));
    releasedStreamIds = Collections.unmodifiableSet(new TreeSet<>(releasedStreamIds));
  }

  public static GroupProtection createProvisional(long firstActiveMs) {
    return new GroupProtection(true, firstActiveMs, Set.of(), Set.of());
  }

  public GroupProtection toEstablished() {
    return new GroupProtection(false, firstActiveMs, subscribedStreamNames, releasedStreamIds);
  }

  public GroupProtection withSubscribedStreamNames(Set<String> names) {
    return new GroupProtection(isProvisional, firstActiveMs, names, releasedStreamIds);
  }

  public GroupProtection withReleasedStreamIds(Set<Integer> streamIds) {
    return new GroupProtection(isProvisional, firstActiveMs, subscribedStreamNames, streamIds);
  }
}
