/**
 * The contract between a worker and the clients that it runs. Its methods are called by the
 * worker's control thread.
 */
@NullMarked
package io.onelog.bench.task;

import org.jspecify.annotations.NullMarked;
