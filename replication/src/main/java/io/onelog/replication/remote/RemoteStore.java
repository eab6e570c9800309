package io.onelog.replication.remote;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * What a loop's replicas know of the object store.
 *
 * @param isAvailable whether the store answers and belongs to this cluster. Otherwise replicas keep
 *     their local copies for as long as their disks allow.
 * @param streamRestorePeriod from a stream's deletion to the collection of its objects
 */
public record RemoteStore(
    RemoteLogReader reader,
    BackupLoader backups,
    BooleanSupplier isAvailable,
    Duration backupInterval,
    Duration streamRestorePeriod) {}
