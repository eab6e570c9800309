/**
 * Deterministic stand-ins for time, the network and disks. One thread runs every simulated process,
 * and one seed decides every delay and every outcome of a fault.
 */
@NullMarked
package io.onelog.testkit;

import org.jspecify.annotations.NullMarked;
