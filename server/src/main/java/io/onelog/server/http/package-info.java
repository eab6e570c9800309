/** The HTTP listener for health checks, metrics and cluster status. It runs on its own threads. */
@NullMarked
package io.onelog.server.http;

import org.jspecify.annotations.NullMarked;
