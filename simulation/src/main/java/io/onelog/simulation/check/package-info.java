/**
 * One checker for each promise. Checkers read the history on the seed's thread, and throw at the
 * first violation.
 */
@NullMarked
package io.onelog.simulation.check;

import org.jspecify.annotations.NullMarked;
