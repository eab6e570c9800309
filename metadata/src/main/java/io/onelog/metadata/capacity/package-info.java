/** The division of each node's heap into shares, and the accounting of replicated state in them. */
@NullMarked
package io.onelog.metadata.capacity;

import org.jspecify.annotations.NullMarked;
