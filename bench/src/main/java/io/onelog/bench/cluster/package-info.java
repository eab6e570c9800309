/**
 * The broker's side of a run: its processes on this machine, their addresses and their HTTP API.
 */
@NullMarked
package io.onelog.bench.cluster;

import org.jspecify.annotations.NullMarked;
