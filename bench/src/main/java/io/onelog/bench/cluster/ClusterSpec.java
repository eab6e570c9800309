package io.onelog.bench.cluster;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How to start a cluster on this machine.
 *
 * @param peer the argument of {@code scripts/peer}, or null for {@code onelog local}
 * @param arguments further arguments of that command
 * @param environment added to the environment of every node
 * @param cpusByNode the CPU lists of the first nodes; the others are not confined
 */
public record ClusterSpec(
    Checkout checkout,
    @Nullable String peer,
    List<String> arguments,
    Map<String, String> environment,
    List<String> cpusByNode) {}
