package io.onelog.session.server.state;

import static io.onelog.session.server.state.Credential.FLAGS_OFFSET;
import static io.onelog.session.server.state.Credential.KEY_BYTES;
import static io.onelog.session.server.state.Credential.SIZE_BYTES;

import io.onelog.core.codec.DecodeException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The {@link Credential}s of one session shard: a hash table with linear probing in one byte array,
 * which is also its snapshot. It has no object per device, so the collector has nothing to trace.
 * The array is copied at the first change after {@link #takeImage}.
 */
public final class CredentialTable {
  private static final int MIN_SLOT_COUNT = 8;
  private static final double MAX_LOAD_FACTOR = 0.85;
  private static final double GROWTH_FACTOR = 1.25;

  private byte[] slots = new byte[0];
  private int size;
  private boolean isShared;

  /** Returns the number of devices that have a password or are revoked. */
  public int getSize() {
    return size;
  }

  long getSizeBytes() {
    return slots.length;
  }

  /** Returns the entry of {@code clientId}, which is empty if nothing is stored. */
  public Credential getCredential(String clientId) {
    Credential empty = Credential.createEmpty(clientId);
    if (size == 0) {
      return empty;
    }
    int offset = findSlot(empty.getBytes(), 0);
    return isOccupied(slots, offset)
        ? new Credential(Arrays.copyOfRange(slots, offset, offset + SIZE_BYTES))
        : empty;
  }

  /** Stores {@code entry}, or removes the entry with its key if it is empty. */
  void putEntry(byte[] entry) {
    if (entry.length != SIZE_BYTES) {
      throw new DecodeException("credential has sizeBytes=" + entry.length);
    }
    int slotCount = slots.length / SIZE_BYTES;
    if (size + 1 > slotCount * MAX_LOAD_FACTOR) {
      rehash(Math.max(MIN_SLOT_COUNT, (int) (slotCount * GROWTH_FACTOR)));
    } else if (isShared) {
      slots = slots.clone();
    }
    isShared = false;
    int offset = findSlot(entry, 0);
    if (isOccupied(entry, 0)) {
      size += isOccupied(slots, offset) ? 0 : 1;
      System.arraycopy(entry, 0, slots, offset, SIZE_BYTES);
    } else if (isOccupied(slots, offset)) {
      size--;
      clearSlot(offset);
    }
  }

  /** Returns the contents, which neither the table nor the caller modifies afterwards. */
  byte[] takeImage() {
    isShared = true;
    return slots;
  }

  void restoreImage(byte[] image) {
    if (image.length % SIZE_BYTES != 0) {
      throw new DecodeException("credential table has sizeBytes=" + image.length);
    }
    slots = image;
    isShared = true;
    size = 0;
    for (int offset = 0; offset < image.length; offset += SIZE_BYTES) {
      size += isOccupied(image, offset) ? 1 : 0;
    }
    if (size > 0 && size == image.length / SIZE_BYTES) {
      throw new DecodeException("credential table with size=" + size + " has no free slot");
    }
  }

  /** Returns the offset of the slot with the key at {@code keyOffset}, or else of a free slot. */
  private int findSlot(byte[] source, int keyOffset) {
    int offset = getHomeOffset(source, keyOffset);
    while (isOccupied(slots, offset)
        && !Arrays.equals(
            slots, offset, offset + KEY_BYTES, source, keyOffset, keyOffset + KEY_BYTES)) {
      offset = getNextOffset(offset);
    }
    return offset;
  }

  /** Moves later entries of the probe sequence back, so that none is behind a free slot. */
  private void clearSlot(int clearedOffset) {
    int freeOffset = clearedOffset;
    for (int offset = getNextOffset(freeOffset);
        isOccupied(slots, offset);
        offset = getNextOffset(offset)) {
      int probeDistance = Math.floorMod(offset - getHomeOffset(slots, offset), slots.length);
      if (probeDistance >= Math.floorMod(offset - freeOffset, slots.length)) {
        System.arraycopy(slots, offset, slots, freeOffset, SIZE_BYTES);
        freeOffset = offset;
      }
    }
    Arrays.fill(slots, freeOffset, freeOffset + SIZE_BYTES, (byte) 0);
  }

  private void rehash(int slotCount) {
    byte[] previous = slots;
    slots = new byte[Math.multiplyExact(slotCount, SIZE_BYTES)];
    for (int offset = 0; offset < previous.length; offset += SIZE_BYTES) {
      if (isOccupied(previous, offset)) {
        System.arraycopy(previous, offset, slots, findSlot(previous, offset), SIZE_BYTES);
      }
    }
  }

  /** Scales the key's first 32 bits to the slot count, so that a rehash writes sequentially. */
  private int getHomeOffset(byte[] source, int keyOffset) {
    long hash = Integer.toUnsignedLong(ByteBuffer.wrap(source).getInt(keyOffset));
    return (int) ((hash * (slots.length / SIZE_BYTES)) >>> Integer.SIZE) * SIZE_BYTES;
  }

  private int getNextOffset(int offset) {
    return offset + SIZE_BYTES == slots.length ? 0 : offset + SIZE_BYTES;
  }

  private static boolean isOccupied(byte[] source, int offset) {
    return source[offset + FLAGS_OFFSET] != 0;
  }
}
