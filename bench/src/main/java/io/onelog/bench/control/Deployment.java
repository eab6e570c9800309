package io.onelog.bench.control;

import io.onelog.bench.metrics.ProcessMonitor;
import java.net.InetSocketAddress;
import java.time.Duration;

/**
 * Where the load of a run comes from.
 *
 * @param remoteWorkerCount the workers, of all roles, that connect to {@code listenAddress}
 * @param maxDevicesPerWorker the connections that the open-file limit allows a worker
 * @param monitor reads the usage of the brokers on the coordinator's machine
 * @param timeout the longest time without progress during set-up and drain
 */
public record Deployment(
    int remoteWorkerCount,
    InetSocketAddress listenAddress,
    int maxDevicesPerWorker,
    ProcessMonitor monitor,
    Duration timeout) {}
