# A message is delivered as it was published, or refused

**Problem.** An MQTT 3.1.1 subscriber could not tell an escaped newline in a topic from a literal `%0A`. A fallback for Paho's decoders
changed topics and removed correlation data for any client that lost two connections before it acknowledged. A record that inherited
`mqtt.topic` was refused in a stream without levels for it ([648](648-retained-command-stops-streams.md)).

**Rule.** A new topic with a control character is refused before any acknowledgment, and no delivery depends on a client's history.
A header that cannot apply to a stream is ignored.

| Question | Option | Outcome |
|---|---|---|
| Ambiguous escapes | Escape `%` too | It alters valid topics, and breaks their exact filters. |
| | Refuse | Chosen. MQTT 5 section 1.5.4 allows it. A Kafka record may still delete an old retained message with such a topic. |
| The fallback | Keep it behind a setting | It would still guess from a cache of 4,096 clients. |
| | Delete it | Chosen. It is in commit 0a980aac. `StockClientDeliveryIT` shows Paho's defects against a mock broker. |

**A wrong assumption.** Keys were thought to have an unambiguous escape already. `KeyEncoding` escaped only U+0000 among the control characters.
A Kafka key with one therefore still gives an ambiguous topic level outside the stream `mqtt`. Escaping it in hexadecimal also needs
a migration of the retained messages that are stored under the old topic.

**Size.** 172 lines of production code added and 366 deleted.
