/**
 * Production nodes on simulated hosts, in a shape that the seed chooses. It runs on the seed's
 * thread.
 */
@NullMarked
package io.onelog.simulation.cluster;

import org.jspecify.annotations.NullMarked;
