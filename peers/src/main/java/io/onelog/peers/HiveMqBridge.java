package io.onelog.peers;

import com.hivemq.embedded.EmbeddedExtension;
import com.hivemq.embedded.EmbeddedHiveMQ;
import com.hivemq.extension.sdk.api.ExtensionMain;
import com.hivemq.extension.sdk.api.client.ClientContext;
import com.hivemq.extension.sdk.api.parameter.ExtensionStartInput;
import com.hivemq.extension.sdk.api.parameter.ExtensionStartOutput;
import com.hivemq.extension.sdk.api.parameter.ExtensionStopInput;
import com.hivemq.extension.sdk.api.parameter.ExtensionStopOutput;
import com.hivemq.extension.sdk.api.services.Services;
import java.io.IOException;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.serialization.ByteBufferSerializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** One HiveMQ process, with an extension that connects its devices to Kafka. */
final class HiveMqBridge implements ExtensionMain {
  private final Producer<String, ByteBuffer> producer;
  private final CommandForwarder commandForwarder;
  private final boolean pipelined;

  private HiveMqBridge(Properties producerConfig, boolean pipelined) {
    this.producer =
        new KafkaProducer<>(producerConfig, new StringSerializer(), new ByteBufferSerializer());
    this.commandForwarder =
        new CommandForwarder(producerConfig.getProperty(ProducerConfig.BOOTSTRAP_SERVERS_CONFIG));
    this.pipelined = pipelined;
  }

  /**
   * Takes a directory that holds {@code config.xml} and {@code producer.properties}, and "true" to
   * pipeline each device's readings. Creates the file {@code ready} there when devices may connect.
   */
  public static void main(String[] arguments) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltProcess(failure));
    Path directory = Path.of(arguments[0]);
    Properties producerConfig = new Properties();
    try (Reader reader = Files.newBufferedReader(directory.resolve("producer.properties"))) {
      producerConfig.load(reader);
    }
    new HiveMqBridge(producerConfig, Boolean.parseBoolean(arguments[1])).runBroker(directory);
  }

  /**
   * Ends the process, so that the benchmark fails instead of measuring a bridge that loses data.
   */
  static void haltProcess(Throwable failure) {
    System.getLogger(HiveMqBridge.class.getName())
        .log(System.Logger.Level.ERROR, "The bridge failed", failure);
    Runtime.getRuntime().halt(1);
  }

  @Override
  public void extensionStart(ExtensionStartInput input, ExtensionStartOutput output) {
    Services.initializerRegistry()
        .setClientInitializer(
            (client, context) -> addDevice(client.getClientInformation().getClientId(), context));
  }

  @Override
  public void extensionStop(ExtensionStopInput input, ExtensionStopOutput output) {
    producer.close();
  }

  private void runBroker(Path directory) throws IOException {
    EmbeddedExtension extension =
        EmbeddedExtension.builder()
            .withId("kafka-bridge")
            .withName("Kafka bridge")
            .withVersion("1")
            .withExtensionMain(this)
            .build();
    EmbeddedHiveMQ.builder()
        .withConfigurationFolder(directory)
        .withDataFolder(Files.createDirectories(directory.resolve("data")))
        .withExtensionsFolder(Files.createDirectories(directory.resolve("extensions")))
        .withEmbeddedExtension(extension)
        .withoutLoggingBootstrap()
        .build()
        .start()
        .join();
    commandForwarder.assignPartitions();
    Files.createFile(directory.resolve("ready"));
    commandForwarder.forwardCommands();
  }

  private void addDevice(String deviceId, ClientContext context) {
    commandForwarder.addDevice(deviceId);
    new ReadingForwarder(producer, deviceId).addInterceptors(context, pipelined);
  }
}
