/** Recognizes the builds that precede cluster versions, with which no node can work. */
@NullMarked
package io.onelog.transport.migration;

import org.jspecify.annotations.NullMarked;
