/**
 * The merged result of a run, as immutable records, and its text form. The timeline is thread-safe;
 * everything else is used by the coordinator's thread.
 */
@NullMarked
package io.onelog.bench.report;

import org.jspecify.annotations.NullMarked;
