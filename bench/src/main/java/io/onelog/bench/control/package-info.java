/**
 * The coordinator, the workers and the protocol between them. A worker polls from its control
 * thread; the coordinator answers on one virtual thread per worker and advances the phases on its
 * caller's thread.
 */
@NullMarked
package io.onelog.bench.control;

import org.jspecify.annotations.NullMarked;
