/** Stock Kafka libraries, tools and frameworks against real nodes. */
package io.onelog.systemtests.kafka;
