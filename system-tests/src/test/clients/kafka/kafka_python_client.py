"""The kafka-python client of KafkaLibrariesIT, which describes the arguments."""

import sys

from kafka import KafkaConsumer, KafkaProducer


def produce_lines(brokers: str, topic: str) -> None:
    producer = KafkaProducer(bootstrap_servers=brokers.split(","), acks="all", retries=1000)
    values = (line.strip().encode() for line in sys.stdin)
    results = [producer.send(topic, key=value, value=value) for value in values]
    for result in results:
        result.get()


def consume_lines(brokers: str, topic: str) -> None:
    consumer = KafkaConsumer(
        topic, bootstrap_servers=brokers.split(","), group_id=topic, auto_offset_reset="earliest"
    )
    for message in consumer:
        print(message.value.decode(), flush=True)


if __name__ == "__main__":
    {"produce": produce_lines, "consume": consume_lines}[sys.argv[1]](*sys.argv[2:])
