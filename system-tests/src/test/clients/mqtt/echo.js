// Usage: node echo.js URL PROTOCOL_LEVEL CLIENT_ID
// Subscribes to the device's commands, and publishes each one back as a reading at QoS 2. It reports
// "ready" once it is subscribed, and exits after the command "stop". A lost connection is a failure.
"use strict";
const mqtt = require("mqtt");

/**
 * @param {string} url
 * @param {4 | 5} protocolVersion
 * @param {string} clientId
 */
async function echoCommands(url, protocolVersion, clientId) {
  const properties = { sessionExpiryInterval: 3600, topicAliasMaximum: 4 };
  const client = await mqtt.connectAsync(url, { protocolVersion, clientId, clean: false, properties });
  /** @param {string | Buffer} payload */
  const publishReading = (payload) => client.publishAsync(`devices/${clientId}/readings`, payload, { qos: 2 });
  const failOnClose = () => process.exit(1);
  client.on("close", failOnClose);
  client.on("message", async (topic, payload) => {
    await publishReading(payload);
    if (payload.toString() === "stop") {
      client.off("close", failOnClose);
      await client.endAsync();
    }
  });
  await client.subscribeAsync(`devices/${clientId}/commands`, { qos: 2 });
  await publishReading("ready");
}

echoCommands(process.argv[2], process.argv[3] === "5" ? 5 : 4, process.argv[4]);
