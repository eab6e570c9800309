"""Usage: receive.py HOST PORT PROTOCOL_LEVEL

Resumes a session with Paho, and prints each payload until the connection is closed.
"""

import sys

from paho.mqtt import client as mqtt


def receive_messages(host: str, port: int, protocol_level: int) -> None:
    if protocol_level == mqtt.MQTTv5:
        client = mqtt.Client(client_id="receiver", protocol=mqtt.MQTTv5)
        client.connect(host, port, clean_start=False)
    else:
        client = mqtt.Client(client_id="receiver", clean_session=False)
        client.connect(host, port)
    client.on_message = lambda _client, _data, message: print(message.payload.decode(), flush=True)
    while client.loop() == mqtt.MQTT_ERR_SUCCESS:
        pass


if __name__ == "__main__":
    receive_messages(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))
