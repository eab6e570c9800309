package io.onelog.bench.workload;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * Incompressible payloads of one length.
 *
 * <pre>
 * 0          4        8          12
 * | checksum | device | sequence | pseudo-random bytes ... |
 * </pre>
 *
 * <p>The checksum is the CRC32C of the remaining bytes XOR the seed.
 */
final class RandomPayloadCodec implements PayloadCodec {
  static final int HEADER_BYTES = 12;
  private static final int DEVICE_OFFSET = 4;
  private static final int SEQUENCE_OFFSET = 8;
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final int seed;
  private final int sizeBytes;

  RandomPayloadCodec(int seed, int sizeBytes) {
    this.seed = seed;
    this.sizeBytes = sizeBytes;
  }

  @Override
  public byte[] encode(int device, int sequence) {
    byte[] payload = new byte[sizeBytes];
    INT_VIEW.set(payload, DEVICE_OFFSET, device);
    INT_VIEW.set(payload, SEQUENCE_OFFSET, sequence);
    long state = Hashing.mixBits(((long) device << Integer.SIZE) + sequence) + seed;
    int index = HEADER_BYTES;
    for (; index + Long.BYTES <= sizeBytes; index += Long.BYTES) {
      LONG_VIEW.set(payload, index, Hashing.mixBits(state + index));
    }
    for (; index < sizeBytes; index++) {
      payload[index] = (byte) Hashing.mixBits(state + index);
    }
    INT_VIEW.set(payload, 0, computeChecksum(payload));
    return payload;
  }

  @Override
  public boolean isValid(byte[] payload) {
    return payload.length == sizeBytes
        && (int) INT_VIEW.get(payload, 0) == computeChecksum(payload);
  }

  @Override
  public int getDevice(byte[] payload) {
    return (int) INT_VIEW.get(payload, DEVICE_OFFSET);
  }

  @Override
  public int getSequence(byte[] payload) {
    return (int) INT_VIEW.get(payload, SEQUENCE_OFFSET);
  }

  private int computeChecksum(byte[] payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(payload, DEVICE_OFFSET, payload.length - DEVICE_OFFSET);
    return (int) checksum.getValue() ^ seed;
  }
}
