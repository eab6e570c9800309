/**
 * Runs clusters of real node processes and injects faults. It knows only what a user knows: {@code
 * bin/onelog}, {@code cluster.json} and the HTTP endpoints.
 */
package io.onelog.systemtests.cluster;
