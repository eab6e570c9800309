/** History in an object store. */
@NullMarked
package io.onelog.tiering;

import org.jspecify.annotations.NullMarked;
