package io.onelog.transaction.server;

import io.onelog.core.Environment;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataClient;

/** What the coordinator shards of one loop share. */
record CoordinatorContext(
    Environment environment,
    TransactionConfig config,
    MetadataClient metadata,
    DecisionSender decisions) {
  EventLoop getLoop() {
    return environment.loop();
  }
}
