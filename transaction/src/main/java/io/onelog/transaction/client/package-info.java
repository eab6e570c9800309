/** Reaches the coordinators from any node. */
@NullMarked
package io.onelog.transaction.client;

import org.jspecify.annotations.NullMarked;
