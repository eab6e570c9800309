package io.onelog.kafka.group;

import static java.util.Objects.requireNonNullElse;

import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.ControllerSizes;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.GroupMembership;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.access.AccessControl;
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
  private @Nullable AccessControl checkedAccess;
  private @Nullable Supplier<GroupMembership> queuedMembership;
  private List<Consumer<Errors>> queuedCallbacks = new ArrayList<>();
  private List<Consumer<Errors>> submittedCallbacks = new ArrayList<>();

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

  /**
   * Runs {@code onSaved} once {@code membership}, or a later one, is committed. It is evaluated
   * when the previous save has ended, so all changes until then are encoded once.
   */
  void saveMembership(Supplier<GroupMembership> membership, Runnable onSaved) {
    queuedMembership = membership;
    queuedCallbacks.add(
        error -> {
          if (error == Errors.NONE) {
            onSaved.run();
          }
        });
    submitQueuedMembership();
  }

  /** Reports the outcome of the saves that have been requested so far, possibly at once. */
  void awaitSaves(Consumer<Errors> callback) {
    if (saving) {
      (queuedMembership == null ? submittedCallbacks : queuedCallbacks).add(callback);
    } else {
      callback.accept(Errors.NONE);
    }
  }

  /**
   * Returns whether the saved group lacks a topic, because a rule has been added since the last
   * call or the group is from before format version 4.
   */
  @SuppressWarnings("ReferenceEquality") // Images share the rules until they change.
  boolean checkUnsavedTopics() {
    AccessControl access = client.getMetadata().getAccessControl();
    GroupInfo saved = client.getGroups().getGroup(groupId);
    if (access == checkedAccess || saved == null) {
      return false;
    }
    checkedAccess = access;
    Set<String> topics = topicSupplier.get();
    return topics != null && !saved.protection().subscribedStreamNames().containsAll(topics);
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
    return saving || queuedMembership != null;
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
    GroupMembership membership = queuedMembership.get();
    Set<String> topics = new TreeSet<>(requireNonNullElse(topicSupplier.get(), Set.of()));
    Command save = new Command.SaveGroup(groupId, savedVersion, membership, topics);
    submittedCallbacks = queuedCallbacks;
    long sizeBytes = ControllerSizes.measureMembers(membership, null);
    queuedMembership = null;
    queuedCallbacks = new ArrayList<>();
    saving = true;
    client.submit(save, result -> completeSave(result, sizeBytes));
  }

  private void completeSave(CommandResult result, long sizeBytes) {
    List<Consumer<Errors>> callbacks = submittedCallbacks;
    submittedCallbacks = new ArrayList<>();
    saving = false;
    if (result.isOk()) {
      savedVersion = result.value();
      savedBytes = sizeBytes;
      callbacks.forEach(callback -> callback.accept(Errors.NONE));
      submitQueuedMembership();
    } else {
      failed = true;
      failureListener.accept(result);
      callbacks.addAll(queuedCallbacks);
      callbacks.forEach(callback -> callback.accept(Errors.COORDINATOR_NOT_AVAILABLE));
    }
  }
}
