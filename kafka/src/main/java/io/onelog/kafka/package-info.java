/**
 * The Kafka protocol front end of a storage node, and the only module that uses kafka-clients, as a
 * wire codec. {@link io.onelog.kafka.KafkaService} assembles one handler per request family.
 */
@NullMarked
package io.onelog.kafka;

import org.jspecify.annotations.NullMarked;
