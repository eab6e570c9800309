/** Lists the sessions of a shard for an operator, by ascending client id and in bounded steps. */
@NullMarked
package io.onelog.session.server.shard.listing;

import org.jspecify.annotations.NullMarked;
