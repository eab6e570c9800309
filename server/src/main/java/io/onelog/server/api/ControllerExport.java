package io.onelog.server.api;

import io.onelog.core.disk.FileSystem;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.access.AccessControl;
import io.onelog.metadata.identity.IdentityFile;
import io.onelog.metadata.ratis.OfflineConsensusLog;
import io.onelog.metadata.state.ControllerEntry;
import io.onelog.metadata.state.ControllerStateMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The controller's state at the end of a stopped voter's log, without credentials.
 *
 * @param version the index of the last entry
 * @param groupOffsets by group id and then by {@code STREAM_ID-INDEX}, the next offset to read
 */
public record ControllerExport(
    long version,
    List<ExportedStream> streams,
    Map<String, Map<String, Long>> groupOffsets,
    List<String> userNames,
    List<RuleDocument> rules) {
  /** A stream's definition. */
  public record ExportedStream(int id, String name, int shardCount, StreamConfig config) {}

  /**
   * Replays the log in {@code dataDirectory}, which is the root of {@code fileSystem}, up to any
   * damage.
   */
  public static ControllerExport readDirectory(
      Path dataDirectory, FileSystem fileSystem, Consumer<String> damageHandler)
      throws IOException {
    ControllerStateMachine state = new ControllerStateMachine();
    OfflineConsensusLog.replayLog(
        dataDirectory.resolve("controller"),
        IdentityFile.readIdentity(fileSystem).voterId(),
        state::restoreSnapshot,
        (entry, index) -> state.apply(index, ControllerEntry.CODEC.decode(entry), (_, _) -> {}),
        damageHandler);
    Map<String, Map<String, Long>> groupOffsets = new TreeMap<>();
    for (GroupInfo group : state.getGroups().getGroups()) {
      Map<String, Long> offsets = new TreeMap<>();
      group
          .offsets()
          .forEach((shardId, committed) -> offsets.put(shardId.toString(), committed.offset()));
      groupOffsets.put(group.groupId(), offsets);
    }
    AccessControl access = state.getMetadata().getAccessControl();
    return new ControllerExport(
        state.getVersion(),
        state.getMetadata().getStreams().stream()
            .map(
                stream ->
                    new ExportedStream(
                        stream.id(), stream.name(), stream.getShardCount(), stream.config()))
            .toList(),
        groupOffsets,
        List.copyOf(access.users().keySet()),
        access.rules().stream().map(RuleDocument::of).toList());
  }
}
