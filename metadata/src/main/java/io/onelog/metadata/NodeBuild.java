package io.onelog.metadata;

import io.onelog.core.codec.AddedIn;

/**
 * What other nodes must know of a node's program and settings.
 *
 * @param name as {@code onelog --version} prints it; empty for a build without cluster versions
 * @param newestVersion the last cluster version that it supports; 0 for such a build
 * @param leaseMs how long it trusts its metadata after a heartbeat; 0 if that is unknown
 */
public record NodeBuild(
    @AddedIn(formatVersion = 6) String name,
    @AddedIn(formatVersion = 6) int newestVersion,
    @AddedIn(formatVersion = 6) long leaseMs) {
  public static final NodeBuild UNKNOWN = new NodeBuild("", 0, 0);
}
