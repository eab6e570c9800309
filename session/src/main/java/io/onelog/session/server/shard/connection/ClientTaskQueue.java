package io.onelog.session.server.shard.connection;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Runs the tasks that separate a client id's connections, one at a time and in order: the wait for
 * a connection's last publishes, its will, and the permission for the next connection to publish.
 */
public final class ClientTaskQueue {
  private static final class Tasks {
    final Queue<Consumer<Runnable>> unstarted = new ArrayDeque<>(3);
    final List<String> willTopics = new ArrayList<>(0);
    boolean isTaskRunning;
    boolean isStartingTasks;
  }

  private final Map<String, Tasks> tasksByClientId = new HashMap<>();

  /** Queues {@code task}, which must run its argument once, when it is complete. */
  void addTask(String clientId, Consumer<Runnable> task) {
    Tasks tasks = tasksByClientId.computeIfAbsent(clientId, _ -> new Tasks());
    tasks.unstarted.add(task);
    startTasks(clientId, tasks);
  }

  /** As {@link #addTask}, for the publication of a will to {@code topic}. */
  void addWillTask(String clientId, String topic, Consumer<Runnable> task) {
    List<String> willTopics =
        tasksByClientId.computeIfAbsent(clientId, _ -> new Tasks()).willTopics;
    willTopics.add(topic);
    addTask(
        clientId,
        onComplete ->
            task.accept(
                () -> {
                  willTopics.removeFirst();
                  onComplete.run();
                }));
  }

  /** Returns the distinct topics of the incomplete will tasks of {@code clientId}. */
  List<String> listWillTopics(String clientId) {
    Tasks tasks = tasksByClientId.get(clientId);
    return tasks == null ? List.of() : tasks.willTopics.stream().distinct().toList();
  }

  /** Returns the number of incomplete tasks of {@code clientId}. */
  int getTaskCount(String clientId) {
    Tasks tasks = tasksByClientId.get(clientId);
    return tasks == null ? 0 : 1 + tasks.unstarted.size();
  }

  /** Runs {@code action} once the current tasks of {@code clientId} are complete. */
  void runAfterTasks(String clientId, Runnable action) {
    if (tasksByClientId.containsKey(clientId)) {
      addTask(
          clientId,
          onComplete -> {
            action.run();
            onComplete.run();
          });
    } else {
      action.run();
    }
  }

  /** Iterates, so that tasks which complete at once do not deepen the stack. */
  private void startTasks(String clientId, Tasks tasks) {
    if (tasks.isStartingTasks) {
      return;
    }
    tasks.isStartingTasks = true;
    while (!tasks.isTaskRunning && !tasks.unstarted.isEmpty()) {
      tasks.isTaskRunning = true;
      tasks
          .unstarted
          .remove()
          .accept(
              () -> {
                tasks.isTaskRunning = false;
                startTasks(clientId, tasks);
              });
    }
    tasks.isStartingTasks = false;
    if (!tasks.isTaskRunning) {
      tasksByClientId.remove(clientId);
    }
  }
}
