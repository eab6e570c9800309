package io.onelog.metadata;

import java.util.function.Consumer;

/** The part of a {@link MetadataClient} that changes the controller's state. */
@FunctionalInterface
public interface CommandSubmitter {
  /** See {@link MetadataClient#submit}. */
  void submit(Command command, Consumer<CommandResult> callback);
}
