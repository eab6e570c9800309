package io.onelog.bench.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;

/**
 * The JSON readings of three-phase meters that report every 10 seconds. Each meter has its own
 * counters, supply voltage and mean load. Its load changes every few minutes, and each measured
 * value has noise in its last digits. No two meters share a value other than by chance.
 *
 * <p>The first three members serve the audit. {@code crc} is the CRC32C of the rest XOR the seed.
 */
final class JsonPayloadCodec implements PayloadCodec {
  private static final String PREFIX = "{\"crc\":\"00000000\",\"meter\":";
  private static final String SEQUENCE_NAME = ",\"seq\":";
  private static final int CHECKSUM_START = PREFIX.indexOf('0');
  private static final int CHECKSUM_END = PREFIX.lastIndexOf('0') + 1;
  private static final int PERIOD_MILLIS = 10_000;
  private static final int READINGS_PER_LOAD_CHANGE = 16;
  private static final long FIRST_TIME_MILLIS = 1_800_000_000_000L;
  private static final String[] FIRMWARE_VERSIONS = {"4.2.1", "4.2.3", "4.3.0", "3.9.12"};

  private final int seed;

  JsonPayloadCodec(int seed) {
    this.seed = seed;
  }

  @Override
  public byte[] encode(int device, int sequence) {
    long meterSeed = Hashing.mixBits(((long) seed << Integer.SIZE) + device);
    SplittableRandom meter = new SplittableRandom(meterSeed);
    SplittableRandom load =
        new SplittableRandom(Hashing.mixBits(meterSeed - 1 - sequence / READINGS_PER_LOAD_CHANGE));
    SplittableRandom noise = new SplittableRandom(Hashing.mixBits(meterSeed + 1 + sequence));
    StringBuilder json = new StringBuilder(448).append(PREFIX).append(device);
    json.append(SEQUENCE_NAME).append(sequence);
    json.append(",\"time_ms\":")
        .append(FIRST_TIME_MILLIS + (long) sequence * PERIOD_MILLIS + meter.nextInt(PERIOD_MILLIS));
    int meanCentiamperes = 50 << meter.nextInt(6);
    long usedWattHours = (long) sequence * meanCentiamperes * 3 * 230 / 36_000;
    json.append(",\"import_wh\":").append(meter.nextLong(80_000_000) + usedWattHours);
    json.append(",\"export_wh\":").append(meter.nextInt(5) == 0 ? meter.nextInt(9_000_000) : 0);
    int supplyDecivolts = meter.nextInt(2250, 2380);
    json.append(",\"phases\":[");
    for (int phase = 0; phase < 3; phase++) {
      int decivolts = supplyDecivolts + noise.nextInt(-15, 16);
      int centiamperes = load.nextInt(2 * meanCentiamperes) + noise.nextInt(10);
      int powerFactorPercent = load.nextInt(85, 99) + noise.nextInt(2);
      appendDecimal(json.append(phase == 0 ? "" : ",").append("{\"voltage_v\":"), decivolts, 10);
      appendDecimal(json.append(",\"current_a\":"), centiamperes, 100);
      json.append(",\"power_w\":")
          .append((long) decivolts * centiamperes * powerFactorPercent / 100_000);
      appendDecimal(json.append(",\"pf\":"), powerFactorPercent, 100).append('}');
    }
    appendDecimal(json.append("],\"frequency_hz\":"), noise.nextInt(4995, 5006), 100);
    appendDecimal(
        json.append(",\"temperature_c\":"), meter.nextInt(150, 400) + noise.nextInt(5), 10);
    json.append(",\"rssi_dbm\":").append(meter.nextInt(-105, -60) + noise.nextInt(4));
    json.append(",\"status\":\"").append(noise.nextInt(500) == 0 ? "undervoltage" : "ok");
    json.append("\",\"firmware\":\"").append(FIRMWARE_VERSIONS[meter.nextInt(4)]).append("\"}");
    byte[] payload = json.toString().getBytes(US_ASCII);
    System.arraycopy(
        formatChecksum(payload), 0, payload, CHECKSUM_START, CHECKSUM_END - CHECKSUM_START);
    return payload;
  }

  @Override
  public boolean isValid(byte[] payload) {
    return payload.length > PREFIX.length()
        && Arrays.equals(
            formatChecksum(payload), Arrays.copyOfRange(payload, CHECKSUM_START, CHECKSUM_END));
  }

  @Override
  public int getDevice(byte[] payload) {
    return parseNumber(payload, PREFIX.length());
  }

  @Override
  public int getSequence(byte[] payload) {
    int index = PREFIX.length();
    while (payload[index] != ',') {
      index++;
    }
    return parseNumber(payload, index + SEQUENCE_NAME.length());
  }

  private static int parseNumber(byte[] payload, int start) {
    int number = 0;
    for (int index = start; payload[index] != ','; index++) {
      number = 10 * number + payload[index] - '0';
    }
    return number;
  }

  /** Appends {@code value / divisor}, where {@code divisor} is 10 or 100. */
  private static StringBuilder appendDecimal(StringBuilder json, int value, int divisor) {
    json.append(value / divisor).append('.');
    return json.append(divisor == 100 && value % divisor < 10 ? "0" : "").append(value % divisor);
  }

  private byte[] formatChecksum(byte[] payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(payload, 0, CHECKSUM_START);
    checksum.update(payload, CHECKSUM_END, payload.length - CHECKSUM_END);
    return HexFormat.of().toHexDigits((int) checksum.getValue() ^ seed).getBytes(US_ASCII);
  }
}
