/**
 * What the simulated clients of both protocols share. Each client runs in its own simulated
 * process.
 */
@NullMarked
package io.onelog.simulation.client;

import org.jspecify.annotations.NullMarked;
