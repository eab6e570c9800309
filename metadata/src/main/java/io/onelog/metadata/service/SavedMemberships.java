package io.onelog.metadata.service;

import io.onelog.core.codec.DecodeException;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.disk.IoExecutor;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.GroupDirectory;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.GroupMembership;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.client.ControllerClient;
import io.onelog.metadata.consensus.ChecksumFrame;
import io.onelog.metadata.state.VersionedCodec;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the members of all consumer groups on a storage node's disk. If the next boot cannot
 * register, it confirms their heartbeats by that file, so that they keep their assignments.
 */
final class SavedMemberships {
  private static final Logger LOG = LoggerFactory.getLogger(SavedMemberships.class);
  private static final String PATH = "group-members";
  private static final VersionedCodec<Contents> CODEC = new VersionedCodec<>(Contents.class, 5, 6);

  /** The file's payload, in the format version of the controller's snapshot. */
  record Contents(Map<String, GroupMembership> membershipsByGroupId) {}

  private final ControllerClient client;
  private final FileSystem fileSystem;
  private final IoExecutor executor;
  private final CoalescingTimer saveTimer;
  private @Nullable Contents savedContents;
  private boolean isSaving;
  private boolean hasLoggedFailure;

  SavedMemberships(
      EventLoop loop, MetadataConfig config, ControllerClient client, FileSystem fileSystem) {
    this.client = client;
    this.fileSystem = fileSystem;
    this.executor = fileSystem.createExecutor(PATH);
    this.saveTimer = new CoalescingTimer(loop, config.failureTimeout(), this::saveMemberships);
  }

  /** Starts saving, and loads the file when {@code savedView} gets an image. */
  void start(MetadataView savedView) {
    client.addGroupListener(_ -> saveTimer.request());
    savedView.addListener(
        image -> {
          if (image.getVersion() > 0) {
            executor.submit(
                this::readMemberships,
                client::setSavedMemberships,
                failure -> LOG.warn("Cannot read {}: {}", PATH, failure.toString()));
          }
        });
  }

  private Map<String, GroupMembership> readMemberships() throws IOException {
    try {
      return Optional.ofNullable(fileSystem.readFile(PATH))
          .map(ChecksumFrame::unwrap)
          .map(CODEC::decode)
          .map(Contents::membershipsByGroupId)
          .orElse(Map.of());
    } catch (DecodeException failure) {
      throw new IOException(failure);
    }
  }

  private void saveMemberships() {
    if (isSaving) {
      saveTimer.request();
      return;
    }
    isSaving = true;
    GroupDirectory groups = client.getGroups();
    Contents previous = savedContents;
    executor.submit(
        () -> writeIfChanged(groups, previous),
        contents -> {
          savedContents = contents;
          isSaving = false;
          hasLoggedFailure = false;
        },
        this::onSaveFailed);
  }

  /** Most changes of {@code groups} are offset commits, which cause no write. */
  private Contents writeIfChanged(GroupDirectory groups, @Nullable Contents previous)
      throws IOException {
    Map<String, GroupMembership> memberships = new TreeMap<>();
    groups.getGroups().stream()
        .filter(GroupInfo::hasMembers)
        .forEach(group -> memberships.put(group.groupId(), group.membership()));
    Contents contents = new Contents(memberships);
    if (!contents.equals(previous)) {
      fileSystem.replaceFile(PATH, ChecksumFrame.wrap(CODEC.encode(contents)));
    }
    return contents;
  }

  private void onSaveFailed(IOException failure) {
    isSaving = false;
    if (!hasLoggedFailure) {
      hasLoggedFailure = true;
      LOG.warn("Cannot write {}, and will retry: {}", PATH, failure.toString());
    }
    saveTimer.request();
  }
}
