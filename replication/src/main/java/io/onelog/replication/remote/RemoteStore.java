package io.onelog.replication.remote;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * What a loop's replicas know of the object store.
 *
 * @param isAvailable whether the store answers and belongs to this cluster. Otherwise replicas keep
 *     their local copies for as long as their disks allow.
 * @param isReadable whether a follower that catches up may skip the uploaded entries
 * @param streamRestorePeriod from a stream's deletion to the collection of its objects
 * @param isReadOnly whether this node never writes to the store
 */
public record RemoteStore(
    RemoteLogReader reader,
    BackupLoader backups,
    BooleanSupplier isAvailable,
    BooleanSupplier isReadable,
    Duration backupInterval,
    Duration streamRestorePeriod,
    boolean isReadOnly) {}
