/**
 * Checks every message in memory proportional to the number of sources. Trackers follow each reader
 * during the run, on the reader's thread. Afterwards the auditor compares their ledgers with those
 * of the senders, on the coordinator's thread.
 */
@NullMarked
package io.onelog.bench.audit;

import org.jspecify.annotations.NullMarked;
