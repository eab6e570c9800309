/**
 * What the clients sent and received. Clients record it and checkers read it, on the seed's thread.
 */
@NullMarked
package io.onelog.simulation.history;

import org.jspecify.annotations.NullMarked;
