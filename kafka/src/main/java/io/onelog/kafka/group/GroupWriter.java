package io.onelog.kafka.group;

import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.ControllerSizes;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.GroupMembership;
import io.onelog.metadata.MetadataClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Saves one group's generations in the controller by compare-and-set, one at a time. After a failed
 * save, or a save by another coordinator, the group in memory must be discarded and loaded again.
 */
final class GroupWriter {
  private final MetadataClient client;
  private final String groupId;
  private final Supplier<@Nullable Set<String>> topicSupplier;
  private final Consumer<CommandResult> failureListener;
  private long savedVersion;
  private long savedBytes;
  private boolean saving;
  private boolean failed;
  private @Nullable GroupMembership queuedMembership;
  private Set<String> queuedTopics = Set.of();
  private List<Runnable> queuedCallbacks = new ArrayList<>();

  GroupWriter(
      MetadataClient client,
      GroupInfo saved,
      Supplier<@Nullable Set<String>> topicSupplier,
      Consumer<CommandResult> failureListener) {
    this.client = client;
    this.topicSupplier = topicSupplier;
    this.groupId = saved.groupId();
    this.savedVersion = saved.version();
    this.savedBytes = ControllerSizes.measureMembers(saved.membership(), null);
    this.failureListener = failureListener;
  }

  /** Runs {@code onSaved} once {@code membership}, or a later one, is committed. */
  void saveMembership(GroupMembership membership, Runnable onSaved) {
    queuedMembership = membership;
    Set<String> topics = topicSupplier.get();
    queuedTopics = topics == null ? Set.of() : new TreeSet<>(topics);
    queuedCallbacks.add(onSaved);
    submitQueuedMembership();
  }

  /** Returns the error for the requests that waited for a failed save. */
  static Errors toError(CommandResult failure) {
    return failure.status() == CommandResult.Status.LIMIT_EXCEEDED
        ? Errors.GROUP_MAX_SIZE_REACHED
        : Errors.COORDINATOR_NOT_AVAILABLE;
  }

  /** Returns the part of {@code memberBytes}, and of the group itself, that has not been saved. */
  long subtractSavedBytes(long memberBytes) {
    return savedVersion == 0
        ? memberBytes + ControllerSizes.measureEmptyGroup(groupId)
        : Math.max(0, memberBytes - savedBytes);
  }

  boolean isSaving() {
    return saving;
  }

  /** Returns whether the controller may hold a membership that this writer does not know. */
  boolean isStale() {
    GroupInfo saved = client.getGroups().getGroup(groupId);
    return failed || (!saving && savedVersion != (saved == null ? 0 : saved.version()));
  }

  private void submitQueuedMembership() {
    if (saving || failed || queuedMembership == null) {
      return;
    }
    Command save = new Command.SaveGroup(groupId, savedVersion, queuedMembership, queuedTopics);
    List<Runnable> callbacks = queuedCallbacks;
    long sizeBytes = ControllerSizes.measureMembers(queuedMembership, null);
    queuedMembership = null;
    queuedCallbacks = new ArrayList<>();
    saving = true;
    client.submit(save, result -> completeSave(result, sizeBytes, callbacks));
  }

  private void completeSave(CommandResult result, long sizeBytes, List<Runnable> callbacks) {
    saving = false;
    if (result.isOk()) {
      savedVersion = result.value();
      savedBytes = sizeBytes;
      callbacks.forEach(Runnable::run);
      submitQueuedMembership();
    } else {
      failed = true;
      failureListener.accept(result);
    }
  }
}
