#!/usr/bin/env python3
"""Sends one command with a deadline, and prints its outcome. Needs confluent-kafka.

Usage: dispatch.py BOOTSTRAP_SERVERS DEVICE_ID PAYLOAD DEADLINE_SECONDS [CLIENT_SETTING=VALUE]...
"""

import json
import sys
import time

from confluent_kafka import Consumer, Producer, TopicPartition

DELIVERIES = "onelog.deliveries"
# The expiry of an offline device's command is reported within this time.
REPORT_DELAY_SECONDS = 60


def open_outcomes(settings):
    """Returns a consumer at the present end of the outcomes."""
    consumer = Consumer({"group.id": "dispatch", "enable.auto.commit": False, **settings})
    topic = consumer.list_topics(DELIVERIES, timeout=10).topics[DELIVERIES]
    if topic.error:
        raise RuntimeError(f"cannot read {DELIVERIES}: {topic.error}")
    positions = [TopicPartition(DELIVERIES, shard) for shard in topic.partitions]
    for position in positions:
        position.offset = consumer.get_watermark_offsets(position)[1]
    consumer.assign(positions)
    return consumer


def send_command(settings, device_id, payload, deadline):
    """Returns the shard and the offset of the stored command."""
    producer = Producer({"enable.idempotence": True, "partitioner": "murmur2_random", **settings})
    reports = []
    headers = {"mqtt.expires-at": str(int(deadline * 1000))}
    producer.produce("commands", payload, device_id, headers=headers,
                     on_delivery=lambda *report: reports.append(report))
    producer.flush()
    error, record = reports[0]
    if error:
        raise RuntimeError(f"cannot store the command for device_id={device_id}: {error}")
    return record.partition(), record.offset()


def wait_for_outcome(consumer, device_id, shard, offset, deadline):
    while time.time() < deadline + REPORT_DELAY_SECONDS:
        record = consumer.poll(1)
        if record is not None and record.error():
            print(f"error while reading {DELIVERIES}: {record.error()}", file=sys.stderr)
            continue
        if record is None or record.key() != device_id.encode():
            continue
        event = json.loads(record.value())
        offsets = range(event["offset"], event.get("end_offset", event["offset"] + 1))
        if event["stream"] == "commands" and event["shard"] == shard and offset in offsets:
            return event["outcome"]
    return "unknown"


def main(servers, device_id, payload, deadline_seconds, *client_settings):
    settings = {"bootstrap.servers": servers, **dict(s.split("=", 1) for s in client_settings)}
    # The consumer starts first, so that it cannot miss the outcome.
    consumer = open_outcomes(settings)
    deadline = time.time() + float(deadline_seconds)
    shard, offset = send_command(settings, device_id, payload, deadline)
    outcome = wait_for_outcome(consumer, device_id, shard, offset, deadline)
    consumer.close()
    print(outcome)
    return 0 if outcome == "delivered" else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) >= 5 else __doc__)
