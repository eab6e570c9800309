/**
 * What a run sends, and when. Identities, send times and payloads are pure functions of the run
 * plan, so that any process can compute them and none stores anything per message. Records are
 * immutable; every other instance belongs to one thread.
 */
@NullMarked
package io.onelog.bench.workload;

import org.jspecify.annotations.NullMarked;
