"""The confluent-kafka-python client of KafkaLibrariesIT, which describes the arguments."""

from __future__ import annotations

import sys

from confluent_kafka import Consumer, KafkaError, KafkaException, Message, Producer


def check_delivery(error: KafkaError | None, _message: Message) -> None:
    if error is not None:
        raise KafkaException(error)


def produce_lines(brokers: str, topic: str) -> None:
    producer = Producer({"bootstrap.servers": brokers, "enable.idempotence": True})
    for line in sys.stdin:
        producer.produce(topic, key=line.strip(), value=line.strip(), on_delivery=check_delivery)
        producer.poll(0)
    producer.flush()


def consume_lines(brokers: str, topic: str) -> None:
    consumer = Consumer(
        {"bootstrap.servers": brokers, "group.id": topic, "auto.offset.reset": "earliest"}
    )
    consumer.subscribe([topic])
    while True:
        message = consumer.poll(1)
        if message is not None and message.error() is None:
            print(message.value().decode(), flush=True)


if __name__ == "__main__":
    {"produce": produce_lines, "consume": consume_lines}[sys.argv[1]](*sys.argv[2:])
