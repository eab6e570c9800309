/**
 * The cluster's replicated metadata as other modules see it: immutable images of nodes, streams,
 * shards and consumer groups, and the commands that change them. The images may be shared between
 * threads. {@link io.onelog.metadata.MetadataClient} belongs to the node's main loop.
 */
@NullMarked
package io.onelog.metadata;

import org.jspecify.annotations.NullMarked;
