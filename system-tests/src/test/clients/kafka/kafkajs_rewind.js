// The KafkaJS client of OffsetRewindIT, which describes the arguments.
const readline = require("node:readline");
const { Kafka, logLevel } = require("kafkajs");

const [brokers, topic, groupId, partitionCount] = process.argv.slice(2);

async function setOffsets() {
  const admin = new Kafka({ brokers: brokers.split(","), logLevel: logLevel.NOTHING }).admin();
  await admin.connect();
  for await (const offset of readline.createInterface({ input: process.stdin })) {
    const length = Number(partitionCount);
    const partitions = Array.from({ length }, (_, partition) => ({ partition, offset }));
    // This refreshes the cached brokers. KafkaJS 2.2.4 sends FindCoordinator to a random one, and a
    // refused connection refreshes nothing, so all six attempts may go to a killed node.
    await admin.listGroups();
    await admin.setOffsets({ groupId, topic, partitions });
    console.log(offset);
  }
}

setOffsets();
