"""Copies "readings" to another topic exactly once, with librdkafka.

Usage: confluent_transactions.py BOOTSTRAP_SERVERS TRANSACTIONAL_ID OUTPUT_TOPIC
"""

import sys
from typing import Callable

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

TIMEOUT_SECONDS = 10


def call_with_retries(operation: Callable[[], object]) -> None:
    while True:
        try:
            operation()
            return
        except KafkaException as exception:
            if not exception.args[0].retriable():
                raise


def copy_records(consumer: Consumer, producer: Producer, output_topic: str) -> None:
    """Runs one transaction for each poll, until an error that no retry resolves."""
    call_with_retries(lambda: producer.init_transactions(TIMEOUT_SECONDS))
    consumer.subscribe(["readings"])
    while True:
        # With one message per poll, no rebalance can separate a message from its generation.
        message = consumer.poll(0.1)
        if message is None or message.error():
            continue
        producer.begin_transaction()
        producer.produce(output_topic, message.value(), message.key())
        offsets = [TopicPartition(message.topic(), message.partition(), message.offset() + 1)]
        group = consumer.consumer_group_metadata()
        call_with_retries(
            lambda: producer.send_offsets_to_transaction(offsets, group, TIMEOUT_SECONDS))
        call_with_retries(lambda: producer.commit_transaction(TIMEOUT_SECONDS))


def main(servers: str, transactional_id: str, output_topic: str) -> None:
    """Starts again from the committed offsets after each error. That aborts the transaction."""
    common = {"bootstrap.servers": servers, "socket.timeout.ms": 3000}
    while True:
        consumer = Consumer({
            **common, "group.id": output_topic, "auto.offset.reset": "earliest",
            "enable.auto.commit": False, "session.timeout.ms": 6000,
            "heartbeat.interval.ms": 500})
        producer = Producer({
            **common, "transactional.id": transactional_id, "transaction.timeout.ms": 8000,
            "linger.ms": 0})
        try:
            copy_records(consumer, producer, output_topic)
        except KafkaException as exception:
            print(exception, file=sys.stderr)
            consumer.close()


main(*sys.argv[1:])
