/**
 * The API through which a gateway uses MQTT sessions, and the settings of the module. Sessions live
 * in replicated session shards on storage nodes; {@link io.onelog.session.SessionClient} hides
 * where they are and when they move. Every method and callback runs on the gateway's event loop.
 */
@NullMarked
package io.onelog.session;

import org.jspecify.annotations.NullMarked;
