import java.util.Properties;
import java.util.concurrent.CountDownLatch;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Materialized;

/**
 * Adds up each device's readings exactly once, and writes the running totals to the topic "bills".
 * A reading is a number of watt-hours. Needs kafka-streams.
 *
 * <p>Usage: java -cp 'libs/*' Billing.java bootstrap.servers=HOST:PORT [STREAMS_SETTING=VALUE]...
 */
public final class Billing {
  public static void main(String[] arguments) throws InterruptedException {
    Properties settings = new Properties();
    settings.put("application.id", "billing");
    settings.put("processing.guarantee", "exactly_once_v2");
    for (String argument : arguments) {
      String[] keyAndValue = argument.split("=", 2);
      settings.put(keyAndValue[0], keyAndValue[1]);
    }

    StreamsBuilder builder = new StreamsBuilder();
    // The record's key is the device id in devices/ID/readings.
    builder.stream("readings", Consumed.with(Serdes.String(), Serdes.String()))
        .groupByKey()
        .aggregate(
            () -> "0",
            (deviceId, reading, total) -> "" + (Long.parseLong(total) + Long.parseLong(reading)),
            Materialized.with(Serdes.String(), Serdes.String()))
        .toStream()
        .to("bills");

    KafkaStreams streams = new KafkaStreams(builder.build(), settings);
    streams.setUncaughtExceptionHandler(error -> StreamThreadExceptionResponse.REPLACE_THREAD);
    Runtime.getRuntime().addShutdownHook(new Thread(streams::close));
    streams.start();
    new CountDownLatch(1).await();
  }
}
