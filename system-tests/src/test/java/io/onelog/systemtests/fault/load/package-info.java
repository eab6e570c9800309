/** Stock MQTT and Kafka clients that generate load and record a history. */
package io.onelog.systemtests.fault.load;
