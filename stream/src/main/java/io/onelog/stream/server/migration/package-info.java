/** Readers of the state changes that only earlier releases wrote. */
@NullMarked
package io.onelog.stream.server.migration;

import org.jspecify.annotations.NullMarked;
