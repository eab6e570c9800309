/** The restore of a cluster or of a deleted stream from the backups in the store. */
@NullMarked
package io.onelog.tiering.restore;

import org.jspecify.annotations.NullMarked;
