/** The state machine of the coordinator shards. See docs/internals/transactions.md. */
@NullMarked
package io.onelog.transaction.server;

import org.jspecify.annotations.NullMarked;
