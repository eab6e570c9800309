// The producer of KafkaJsRetryIT. For each input line, one send writes it to partitions 0 and 1.
// A line is printed once its send has succeeded.
const readline = require("node:readline");
const { Kafka, logLevel } = require("kafkajs");

const [brokers, topic, retryCount] = process.argv.slice(2);

async function sendLines() {
  const kafka = new Kafka({ brokers: brokers.split(","), logLevel: logLevel.NOTHING });
  // The other partition's response must arrive before the retry, also on a busy machine.
  const producer = kafka.producer({ retry: { retries: Number(retryCount), initialRetryTime: 15_000 } });
  await producer.connect();
  for await (const value of readline.createInterface({ input: process.stdin })) {
    const record = { topic, messages: [0, 1].map((partition) => ({ partition, key: "k", value })) };
    await producer.send(record).catch(() => producer.send(record));
    console.log(value);
  }
  await producer.disconnect();
}

sendLines();
