/**
 * The MQTT gateway: it holds device connections and nothing durable. Publishes go to stream shards
 * through a {@code PublishClient}, and sessions are reached through a {@code SessionClient}. One
 * {@link io.onelog.mqtt.MqttGateway} and all of its connections belong to one event loop.
 */
@NullMarked
package io.onelog.mqtt;

import org.jspecify.annotations.NullMarked;
