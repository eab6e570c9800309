package io.onelog.security;

import static java.util.Objects.requireNonNull;

import java.net.Inet6Address;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Admits and orders the checks of passwords or tokens that wait for a worker. Each is charged to a
 * network, a host in it and a name, which take turns at each level. In a full queue, the largest
 * holder loses its newest check. Whether a name exists plays no part.
 */
public final class PasswordCheckQueue {
  static final int MAX_CHECKS = 1024;
  static final int MAX_CHECKS_PER_HOST_AND_NAME = 64;

  /** One machine can use any address of its IPv6 network. */
  private static final int IPV6_PREFIX_BYTES = 8;

  /** Exactly one of the two is run. */
  public record Check(Runnable hash, Runnable refusal) {}

  /** A network or a host, which has only children, or a name, which has only checks. */
  private static final class Holder {
    final SequencedMap<String, Holder> children = new LinkedHashMap<>();
    final Deque<Check> checks = new ArrayDeque<>(1);
    int checkCount;
  }

  private final Holder root = new Holder();
  private final int maxCheckCount;

  public PasswordCheckQueue(int maxCheckCount) {
    this.maxCheckCount = maxCheckCount;
  }

  /** Adds {@code check}, and returns the one that no longer fits, which may be the same. */
  public @Nullable Check addCheck(String host, String name, Check check) {
    List<String> path = List.of(findNetwork(host), host, name);
    Holder holder = root;
    for (String key : path) {
      holder.checkCount++;
      holder = holder.children.computeIfAbsent(key, _ -> new Holder());
    }
    holder.checkCount++;
    holder.checks.add(check);
    if (holder.checkCount > MAX_CHECKS_PER_HOST_AND_NAME) {
      return removeNewest(root, path, false);
    }
    return root.checkCount > maxCheckCount ? removeNewest(root, path, true) : null;
  }

  /** Removes and returns the check whose turn it is, or null if none waits. */
  public @Nullable Check pollCheck() {
    return root.checkCount == 0 ? null : removeNext(root);
  }

  private static Check removeNext(Holder holder) {
    holder.checkCount--;
    Map.Entry<String, Holder> child = holder.children.pollFirstEntry();
    if (child == null) {
      return holder.checks.remove();
    }
    Check check = removeNext(child.getValue());
    if (child.getValue().checkCount > 0) {
      holder.children.put(child.getKey(), child.getValue());
    }
    return check;
  }

  /** Follows {@code path}, unless {@code selectsLargest} and another child holds more. */
  private static Check removeNewest(Holder holder, List<String> path, boolean selectsLargest) {
    holder.checkCount--;
    if (path.isEmpty()) {
      return holder.checks.removeLast();
    }
    String key = selectsLargest ? selectLargestChild(holder, path.getFirst()) : path.getFirst();
    Holder child = requireNonNull(holder.children.get(key));
    Check check = removeNewest(child, path.subList(1, path.size()), selectsLargest);
    if (child.checkCount == 0) {
      holder.children.remove(key);
    }
    return check;
  }

  /** A tie selects {@code newKey}, so that a flood cannot displace a holder of its own size. */
  private static String selectLargestChild(Holder holder, String newKey) {
    return Collections.max(
            holder.children.entrySet(),
            Comparator.<Map.Entry<String, Holder>>comparingInt(child -> child.getValue().checkCount)
                .thenComparing(child -> child.getKey().equals(newKey)))
        .getKey();
  }

  private static String findNetwork(String host) {
    try {
      return host.contains(":") && InetAddress.ofLiteral(host) instanceof Inet6Address address
          ? HexFormat.of().formatHex(address.getAddress(), 0, IPV6_PREFIX_BYTES)
          : host;
    } catch (IllegalArgumentException _) {
      return host;
    }
  }
}
