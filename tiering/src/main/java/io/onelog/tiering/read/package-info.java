/** The reads of uploaded entries. */
@NullMarked
package io.onelog.tiering.read;

import org.jspecify.annotations.NullMarked;
