// The KafkaJS client of KafkaLibrariesIT, which describes the arguments.
const readline = require("node:readline");
const { Kafka, Partitioners, logLevel } = require("kafkajs");

const [mode, brokers, topic] = process.argv.slice(2);
const kafka = new Kafka({
  brokers: brokers.split(","),
  logLevel: logLevel.WARN,
  logCreator: () => (entry) => console.error(entry.log),
  retry: { retries: 30, maxRetryTime: 1000 },
});

async function produceLines() {
  const producer = kafka.producer({ createPartitioner: Partitioners.DefaultPartitioner });
  await producer.connect();
  for await (const line of readline.createInterface({ input: process.stdin })) {
    await producer.send({ topic, messages: [{ key: line, value: line }] });
  }
  await producer.disconnect();
}

async function consumeLines() {
  const consumer = kafka.consumer({ groupId: topic, maxWaitTimeInMs: 500 });
  await consumer.connect();
  await consumer.subscribe({ topic, fromBeginning: true });
  await consumer.run({ eachMessage: async ({ message }) => console.log(String(message.value)) });
}

(mode === "produce" ? produceLines : consumeLines)();
