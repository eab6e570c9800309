/**
 * Administration of topics, their settings and their records. Any node accepts a change and
 * forwards it to the controller. The handlers run on the node's main loop.
 */
@NullMarked
package io.onelog.kafka.admin;

import org.jspecify.annotations.NullMarked;
