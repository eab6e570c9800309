package io.onelog.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes a wrapper of {@code bin/onelog} that gives each node its CPUs, site and group id. It works
 * with any release. A node sizes its threads when it starts, so it cannot be confined afterwards.
 */
final class NodeLauncher {
  private NodeLauncher() {}

  static boolean isNeeded(ClusterSpec spec) {
    return !spec.cpusByNode().isEmpty() || spec.siteCount() > 0 || spec.usesGroupIds();
  }

  static void writeScript(Path file, Checkout checkout, ClusterSpec spec) throws IOException {
    List<String> lines =
        new ArrayList<>(
            List.of(
                "#!/bin/sh",
                "unset _JAVA_OPTIONS",
                "id=${3##*/node-}",
                "id=${id%.toml}",
                "set -- '" + checkout.getLauncher().replace("'", "'\\''") + "' \"$@\""));
    if (spec.siteCount() > 0) {
      lines.add(
          "export ONELOG_RACK=$(echo abcdefghijklmnopqrstuvwxyz | cut -c $((id %% %d + 1)))"
              .formatted(spec.siteCount()));
    }
    if (spec.usesGroupIds()) {
      lines.add(
          "set -- setpriv --keep-groups --regid $((id + %d)) \"$@\""
              .formatted(ClusterSpec.FIRST_GROUP_ID));
    }
    for (int nodeId = 0; nodeId < spec.cpusByNode().size(); nodeId++) {
      lines.add(
          "[ $id = %d ] && set -- taskset --cpu-list %s \"$@\""
              .formatted(nodeId, spec.cpusByNode().get(nodeId)));
    }
    lines.add("exec \"$@\"");
    Files.write(file, lines);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
  }
}
