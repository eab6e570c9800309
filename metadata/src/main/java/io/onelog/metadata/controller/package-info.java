/**
 * The logic of a controller voter around its replicated state: failure detection, elections, and
 * the distribution of metadata. What it holds is in memory only and is rebuilt after a failover
 * from what the nodes resend. It belongs to the main loop.
 */
@NullMarked
package io.onelog.metadata.controller;

import org.jspecify.annotations.NullMarked;
