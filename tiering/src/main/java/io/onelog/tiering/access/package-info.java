/** Whether a node may write to the object store and delete from it. */
@NullMarked
package io.onelog.tiering.access;

import org.jspecify.annotations.NullMarked;
