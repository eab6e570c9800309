/** Injects and repairs faults within the fault model of the promises, on the seed's thread. */
@NullMarked
package io.onelog.simulation.fault;

import org.jspecify.annotations.NullMarked;
