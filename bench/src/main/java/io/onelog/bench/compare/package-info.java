/** Alternating runs of several systems, and the table of their figures. */
@NullMarked
package io.onelog.bench.compare;

import org.jspecify.annotations.NullMarked;
