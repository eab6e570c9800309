/** The time that a majority of the cluster's clocks agreed on. */
@NullMarked
package io.onelog.core.time;

import org.jspecify.annotations.NullMarked;
