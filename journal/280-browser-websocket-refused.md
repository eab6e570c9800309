# Chromium could not use MQTT over WebSocket with optional client certificates

Found by the tester of clients and connectors (a model). With `tls.ca` and `mqtt.websocket = true`, a page that opens `wss://HOST:1883/mqtt`
gets the `error` event. With `tls.mqtt.client_certificates = "none"` it opens.

**Cause, inferred from that control.** Chromium cancels a WebSocket whose server asks for a certificate.

**Why it stayed open.** The node could omit the request for a client that offers the ALPN protocol `http/1.1`. That would lock out any WebSocket
client that offers it and logs in with a certificate, so it was not tried. Browsers need a gateway with `client_certificates = "none"`.

**Fixed** by [a narrower test of the ClientHello](2363-p521-and-chromium.md).
