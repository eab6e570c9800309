// Usage: node receive.js HOST PORT PROTOCOL_LEVEL
// Resumes a session, and prints each payload until the connection is closed.
"use strict";
const mqtt = require("mqtt");

const client = mqtt.connect(`mqtt://${process.argv[2]}:${process.argv[3]}`, {
  protocolVersion: process.argv[4] === "5" ? 5 : 4,
  clientId: "receiver",
  clean: false,
  reconnectPeriod: 0,
});
client.on("message", (topic, payload) => console.log(payload.toString()));
