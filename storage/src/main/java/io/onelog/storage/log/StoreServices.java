package io.onelog.storage.log;

import static java.util.Objects.requireNonNull;

import io.onelog.core.Environment;
import io.onelog.storage.IoClass;
import io.onelog.storage.StorageConfig;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;

/** The parts of a store that the logs of one loop share. */
record StoreServices(
    StorageConfig config,
    Journal journal,
    BulkWriter bulkWriter,
    SnapshotFiles snapshots,
    Map<IoClass, ReadQueue> readQueues) {
  static StoreServices create(Environment environment, SharedServices shared, Journal journal) {
    Map<IoClass, ReadQueue> readQueues = new EnumMap<>(IoClass.class);
    shared
        .readerPools()
        .forEach(
            (ioClass, pool) ->
                readQueues.put(
                    ioClass, new ReadQueue(environment, journal, shared.config(), pool)));
    return new StoreServices(
        shared.config(),
        journal,
        new BulkWriter(environment, journal, shared.bulkThread()),
        new SnapshotFiles(environment, journal, shared.snapshotExecutor()),
        readQueues);
  }

  void submitRead(IoClass ioClass, ReadRequest request) {
    requireNonNull(readQueues.get(ioClass)).submit(request);
  }

  Duration computeReadPause(IoClass ioClass, int byteCount) {
    return requireNonNull(readQueues.get(ioClass)).getPool().computePause(byteCount);
  }
}
