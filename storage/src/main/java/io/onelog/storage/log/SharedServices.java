package io.onelog.storage.log;

import io.onelog.core.Environment;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.disk.IoExecutor;
import io.onelog.storage.IoClass;
import io.onelog.storage.StorageConfig;
import java.util.EnumMap;
import java.util.Map;

/** The thread-safe parts of a store, which all {@code loopCount} loops share. */
record SharedServices(
    StorageConfig config,
    int loopCount,
    Disk disk,
    SharedJournal journal,
    WriterThread bulkThread,
    IoExecutor snapshotExecutor,
    Map<IoClass, ReaderPool> readerPools) {

  static SharedServices create(
      Environment environment,
      FileSystem fileSystem,
      StorageConfig config,
      int loopCount,
      StoreFiles files) {
    Disk disk = new Disk(environment, fileSystem, files.manifest().segmentKey(), config);
    SharedJournal journal = new SharedJournal(environment, disk, config, files.wal());
    Map<IoClass, ReaderPool> readerPools = new EnumMap<>(IoClass.class);
    for (IoClass ioClass : IoClass.values()) {
      readerPools.put(
          ioClass,
          new ReaderPool(environment.metrics(), disk, journal.getLatency(), config, ioClass));
    }
    return new SharedServices(
        config,
        loopCount,
        disk,
        journal,
        WriterThread.create(disk, "bulk", config),
        disk.createExecutor("snapshot"),
        readerPools);
  }
}
