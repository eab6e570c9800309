/** Periodic backups of the controller and of each shard, from which a cluster can be restored. */
@NullMarked
package io.onelog.tiering.backup;

import org.jspecify.annotations.NullMarked;
