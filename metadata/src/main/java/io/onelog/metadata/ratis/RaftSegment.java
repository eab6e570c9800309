package io.onelog.metadata.ratis;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * One file of a voter's log, in the format and with the names of Ratis's own. Thread-safe.
 *
 * <pre>
 * "RaftLog1"
 * for each entry: varint length, LogEntryProto, int32 CRC32C of both
 * zeros, up to the end of the file
 * </pre>
 */
final class RaftSegment {
  static final int HEADER_BYTES = 8;

  private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);
  private static final Pattern NAME_PATTERN =
      Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-\\d+)?");

  private final long firstIndex;
  private final long capacityBytes;
  private Path path;

  /** Receives the entries of a file. */
  @FunctionalInterface
  interface EntryHandler {
    void handleEntry(LogEntryProto entry, int position) throws IOException;
  }

  private RaftSegment(Path path, long firstIndex, long capacityBytes) {
    this.path = path;
    this.firstIndex = firstIndex;
    this.capacityBytes = capacityBytes;
  }

  /** Returns a segment that has no file before {@link #adoptFile}. */
  static RaftSegment createOpen(Path directory, long firstIndex, long capacityBytes) {
    return new RaftSegment(
        directory.resolve(formatOpenName(firstIndex)), firstIndex, capacityBytes);
  }

  /** Returns the segments in {@code directory}, by ascending index. */
  static List<RaftSegment> listSegments(Path directory) throws IOException {
    List<RaftSegment> segments = new ArrayList<>();
    for (Path path : AllocatedFiles.listFiles(directory, "log_")) {
      Matcher matcher = NAME_PATTERN.matcher(path.toFile().getName());
      if (matcher.matches()) {
        segments.add(new RaftSegment(path, Long.parseLong(matcher.group(1)), Files.size(path)));
      }
    }
    segments.sort(Comparator.comparingLong(RaftSegment::getFirstIndex));
    return segments;
  }

  static int computeEncodedSize(LogEntryProto entry) {
    int entryBytes = entry.getSerializedSize();
    return CodedOutputStream.computeUInt32SizeNoTag(entryBytes) + entryBytes + Integer.BYTES;
  }

  static ByteBuffer encodeHeader() {
    return ByteBuffer.wrap(HEADER).asReadOnlyBuffer();
  }

  static ByteBuffer encodeEntry(LogEntryProto entry) throws IOException {
    byte[] bytes = new byte[computeEncodedSize(entry)];
    CodedOutputStream.newInstance(bytes).writeMessageNoTag(entry);
    int checksumPosition = bytes.length - Integer.BYTES;
    return ByteBuffer.wrap(bytes)
        .putInt(checksumPosition, computeChecksum(bytes, 0, checksumPosition));
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  synchronized Path getPath() {
    return path;
  }

  /** Passes the intact entries at the start of the file, and returns whether only zeros follow. */
  boolean scanEntries(EntryHandler handler) throws IOException {
    byte[] bytes = Files.readAllBytes(getPath());
    int position = 0;
    if (Arrays.equals(Arrays.copyOf(bytes, HEADER_BYTES), HEADER)) {
      position = HEADER_BYTES;
      LogEntryProto entry = decodeEntry(bytes, position);
      for (long index = firstIndex; entry != null && entry.getIndex() == index; index++) {
        handler.handleEntry(entry, position);
        position += computeEncodedSize(entry);
        entry = decodeEntry(bytes, position);
      }
    }
    return hasOnlyZeros(bytes, position);
  }

  synchronized LogEntryProto readEntry(TermIndex expected, int position, int length)
      throws IOException {
    LogEntryProto entry = decodeEntry(AllocatedFiles.readBytes(path, position, length), 0);
    if (entry == null || !TermIndex.valueOf(entry).equals(expected)) {
      throw new IOException(
          "expected entry %s at position=%d of %s".formatted(expected, position, path));
    }
    return entry;
  }

  /** Durably zeroes whatever follows {@code position}. */
  void clearTail(int position) throws IOException {
    Path file = getPath();
    byte[] bytes = Files.readAllBytes(file);
    if (!hasOnlyZeros(bytes, position)) {
      AllocatedFiles.writeZeros(file, position, bytes.length);
    }
  }

  /** Makes the zeroed {@code spareFile} this segment's file. */
  synchronized void adoptFile(Path spareFile) throws IOException {
    Files.move(spareFile, path);
  }

  synchronized void renameToClosed(long lastIndex) throws IOException {
    path = Files.move(path, path.resolveSibling("log_" + firstIndex + "-" + lastIndex));
  }

  synchronized void renameToOpen() throws IOException {
    path = Files.move(path, path.resolveSibling(formatOpenName(firstIndex)));
  }

  private static boolean hasOnlyZeros(byte[] bytes, int position) {
    byte[] zeros = new byte[bytes.length - position];
    return Arrays.equals(bytes, position, bytes.length, zeros, 0, zeros.length);
  }

  private static String formatOpenName(long firstIndex) {
    return "log_inprogress_" + firstIndex;
  }

  /** Returns null unless an intact entry starts at {@code position}. */
  private static @Nullable LogEntryProto decodeEntry(byte[] bytes, int position) {
    try {
      CodedInputStream input =
          CodedInputStream.newInstance(bytes, position, bytes.length - position);
      byte[] entry = input.readByteArray();
      int checksum = computeChecksum(bytes, position, input.getTotalBytesRead());
      return entry.length > 0 && Integer.reverseBytes(input.readFixed32()) == checksum
          ? LogEntryProto.parseFrom(entry)
          : null;
    } catch (IOException _) {
      return null;
    }
  }

  private static int computeChecksum(byte[] bytes, int position, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, position, length);
    return (int) checksum.getValue();
  }
}
