// Usage: node reconnect.js URL
// Connects with default settings, and prints each error, "closed" and "connected". After the end of
// its standard input, it exits once the client has connected or stopped retrying.
"use strict";
const mqtt = require("mqtt");

const client = mqtt.connect(process.argv[2]);
client.on("error", (error) => console.log(error.message));
client.on("close", () => console.log("closed"));
client.on("connect", () => {
  console.log("connected");
  client.end();
});
process.stdin.resume();
