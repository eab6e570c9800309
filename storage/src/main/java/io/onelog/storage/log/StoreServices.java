package io.onelog.storage.log;

import static java.util.Objects.requireNonNull;

import io.onelog.core.Environment;
import io.onelog.storage.IoClass;
import io.onelog.storage.StorageConfig;
import java.util.EnumMap;
import java.util.Map;

/** The parts of a store that all of its logs share. */
record StoreServices(
    StorageConfig config,
    Journal journal,
    BulkWriter bulkWriter,
    SnapshotFiles snapshots,
    Map<IoClass, ReadQueue> readQueues) {
  static StoreServices create(
      Environment environment, Disk disk, Journal journal, StorageConfig config) {
    Map<IoClass, ReadQueue> readQueues = new EnumMap<>(IoClass.class);
    for (IoClass ioClass : IoClass.values()) {
      readQueues.put(ioClass, new ReadQueue(environment, disk, journal, config, ioClass));
    }
    return new StoreServices(
        config,
        journal,
        new BulkWriter(environment, disk, journal, config),
        new SnapshotFiles(environment, disk, journal),
        readQueues);
  }

  void submitRead(IoClass ioClass, ReadRequest request) {
    requireNonNull(readQueues.get(ioClass)).submit(request);
  }
}
