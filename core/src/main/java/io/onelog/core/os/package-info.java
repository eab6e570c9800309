/** Calls into the C library. */
@NullMarked
package io.onelog.core.os;

import org.jspecify.annotations.NullMarked;
