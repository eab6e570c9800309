/** The deletion of objects that no log needs. */
@NullMarked
package io.onelog.tiering.collection;

import org.jspecify.annotations.NullMarked;
