/** Blocking adapters over stock MQTT and Kafka clients, and over command-line programs. */
package io.onelog.systemtests.client;
