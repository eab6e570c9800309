/** The injected thread, clock and random source on which every state machine runs. */
@NullMarked
package io.onelog.core.loop;

import org.jspecify.annotations.NullMarked;
