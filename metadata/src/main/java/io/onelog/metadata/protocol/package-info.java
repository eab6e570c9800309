/** The messages between nodes and the controller's voters, with type ids 100 to 149. */
@NullMarked
package io.onelog.metadata.protocol;

import org.jspecify.annotations.NullMarked;
