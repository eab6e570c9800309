/** The objects that hold ranges of entries. */
@NullMarked
package io.onelog.tiering.format;

import org.jspecify.annotations.NullMarked;
