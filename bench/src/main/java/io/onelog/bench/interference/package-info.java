/** Disruptive but valid clients that run beside the audited workload. */
@NullMarked
package io.onelog.bench.interference;

import org.jspecify.annotations.NullMarked;
