/**
 * The authorization of every Kafka API, and users' throughput quotas. A guard runs before the API's
 * handler, so handlers see only what the client may do. An API without a guard is open to
 * administrators only.
 */
@NullMarked
package io.onelog.kafka.access;

import org.jspecify.annotations.NullMarked;
