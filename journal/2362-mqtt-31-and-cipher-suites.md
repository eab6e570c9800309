# MQTT 3.1 and AES-CBC

**Problem.** Firmware in the field cannot be changed, and some has only MQTT 3.1 or only CBC suites.

**MQTT 3.1** is a third `ProtocolVersion` inside the gateway; sessions do not know it. Changing only the protocol name would have closed clients at their first
resent PUBREL or SUBSCRIBE, which has DUP set in 3.1, and refused the WebSocket subprotocol `mqttv3.1`. A refused subscription gets 0x80:
3.1 has no code for it, and a granted QoS would mislead the libraries that know 0x80 from 3.1.1.

**Cipher suites.** BoringSSL reads standard names, but skips unknown ones and also takes aliases such as `ALL`. The names are therefore checked against a list,
and a test opens a listener with each. A configured list is in the server's order, so adding CBC downgrades no other client.
With CBC and the smallest record size limit, records can exceed twice their plaintext (133 bytes for 64, calculated), so the output buffer grew to three times.
