/**
 * Runs a whole cluster, its clients and its faults from one seed. One seed runs on one thread and
 * shares nothing with the others.
 */
@NullMarked
package io.onelog.simulation;

import org.jspecify.annotations.NullMarked;
