/** The uploads of the shards that a node leads. */
@NullMarked
package io.onelog.tiering.upload;

import org.jspecify.annotations.NullMarked;
