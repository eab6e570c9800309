/** The faults that a benchmark injects into its own temporary cluster. */
@NullMarked
package io.onelog.bench.fault;

import org.jspecify.annotations.NullMarked;
