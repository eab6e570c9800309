/**
 * Every node's side of the controller protocol: heartbeats, registration, the local images and the
 * submission of commands. It belongs to the main loop.
 */
@NullMarked
package io.onelog.metadata.client;

import org.jspecify.annotations.NullMarked;
