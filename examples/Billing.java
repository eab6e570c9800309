import java.util.Properties;
import java.util.concurrent.CountDownLatch;
import java.util.regex.Pattern;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Materialized;

/**
 * Adds up each device's readings exactly once, and writes the running totals to the topic "bills".
 * A reading is a whole number of watt-hours. Needs kafka-streams, which billing-pom.xml fetches.
 *
 * <p>Usage: java -cp 'libs/*' Billing.java bootstrap.servers=HOST:PORT [STREAMS_SETTING=VALUE]...
 */
public final class Billing {
  /** Nine digits at most, so that a total overflows only after billions of readings. */
  private static final Pattern READING = Pattern.compile("[-+]?[0-9]{1,9}");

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
        .filter(Billing::validateReading)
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

  /** An exception would fail the same record at each retry, and so stop every device's billing. */
  private static boolean validateReading(String deviceId, String reading) {
    boolean isValid = reading != null && READING.matcher(reading).matches();
    if (!isValid) {
      System.err.println("skipped a reading that is not whole watt-hours: deviceId=" + deviceId);
    }
    return isValid;
  }
}
