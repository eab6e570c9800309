"""The Python clients of OffsetRewindIT. The group's name selects the library."""

import sys

import confluent_kafka
import kafka


def commit_with_librdkafka(brokers: str, topic: str, group: str, indexes: range) -> None:
    # Without a second connection, librdkafka 2.0 answers NOT_COORDINATOR by queueing its
    # FindCoordinator on the connection that it has just closed, for socket.timeout.ms.
    consumer = confluent_kafka.Consumer(
        {"bootstrap.servers": brokers, "group.id": group, "enable.sparse.connections": False}
    )
    for line in sys.stdin:
        offsets = [confluent_kafka.TopicPartition(topic, index, int(line)) for index in indexes]
        consumer.commit(offsets=offsets, asynchronous=False)
        print(int(line), flush=True)


def commit_with_kafka_python(brokers: str, topic: str, group: str, indexes: range) -> None:
    consumer = kafka.KafkaConsumer(
        bootstrap_servers=brokers, group_id=group, enable_auto_commit=False
    )
    for line in sys.stdin:
        # Version 2.1 added the leader epoch.
        fields = (int(line), "", -1)[: len(kafka.OffsetAndMetadata._fields)]
        offset = kafka.OffsetAndMetadata(*fields)
        consumer.commit({kafka.TopicPartition(topic, index): offset for index in indexes})
        print(int(line), flush=True)


if __name__ == "__main__":
    commit = {"librdkafka": commit_with_librdkafka, "kafka-python": commit_with_kafka_python}
    commit[sys.argv[3]](sys.argv[1], sys.argv[2], sys.argv[3], range(int(sys.argv[4])))
