// Caches three brokers through the one in its argument and prints "cached". After a line of input,
// it looks up a group's coordinator and prints "found" or the error.
const { once } = require("node:events");
const { Kafka, logLevel } = require("kafkajs");

async function describeGroup() {
  const admin = new Kafka({
    brokers: [process.argv[2]],
    logLevel: logLevel.NOTHING,
    connectionTimeout: 30000,
    retry: { initialRetryTime: 10 },
  }).admin();
  // KafkaJS shuffles the brokers for each attempt. This value puts node 1 first.
  Math.random = () => 0;
  await admin.connect();
  while ((await admin.describeCluster()).brokers.length < 3) {
    await admin.disconnect();
    await admin.connect();
  }
  console.log("cached");
  await once(process.stdin, "data");
  // This value keeps their order, so node 0 is first.
  Math.random = () => 0.99;
  console.log(await admin.describeGroups(["billing"]).then(() => "found", String));
  await admin.disconnect();
}

describeGroup();
