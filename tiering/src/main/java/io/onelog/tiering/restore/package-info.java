/**
 * The download of a backup into a data directory, and the loading of its logs at the next start.
 */
@NullMarked
package io.onelog.tiering.restore;

import org.jspecify.annotations.NullMarked;
