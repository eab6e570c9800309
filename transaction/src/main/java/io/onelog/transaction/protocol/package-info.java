/** The state of a transactional id, and the messages to and from its coordinator. */
@NullMarked
package io.onelog.transaction.protocol;

import org.jspecify.annotations.NullMarked;
