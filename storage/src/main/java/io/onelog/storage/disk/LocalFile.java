package io.onelog.storage.disk;

import io.onelog.core.disk.DiskFile;
import io.onelog.core.disk.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A file of the {@link LocalFileSystem}. */
final class LocalFile implements DiskFile {
  private final Path path;
  private final FileChannel channel;
  private final boolean direct;

  LocalFile(Path path, FileChannel channel, boolean direct) {
    this.path = path;
    this.channel = channel;
    this.direct = direct;
  }

  /**
   * Returns a {@link DiskFullException} for {@code ENOSPC} and {@code EDQUOT}, and otherwise {@code
   * failure}.
   */
  static IOException classifyFailure(IOException failure, Path path) {
    if (SystemErrors.isOutOfSpace(failure)) {
      return new DiskFullException(path.toString());
    }
    return failure;
  }

  @Override
  public int read(ByteBuffer target, long position) throws IOException {
    int total = 0;
    while (target.hasRemaining()) {
      int count = channel.read(target, position + total);
      total += Math.max(count, 0);
      // A direct read ends inside a block only at the end of the file, and cannot resume there.
      if (count < 0 || (direct && count % LocalFileSystem.BLOCK_SIZE != 0)) {
        break;
      }
    }
    return total;
  }

  @Override
  public void write(ByteBuffer source, long position) throws IOException {
    try {
      long next = position;
      while (source.hasRemaining()) {
        next += channel.write(source, next);
      }
    } catch (IOException e) {
      throw classifyFailure(e, path);
    }
  }

  @Override
  public void sync() throws IOException {
    channel.force(false);
  }

  @Override
  public void allocate(long size) throws IOException {
    if (size <= getSize() || Fallocate.tryAllocate(path, size)) {
      return;
    }
    if (Files.getFileStore(path).getUsableSpace() < size - getSize()) {
      throw new DiskFullException(path.toString());
    }
    try (FileChannel buffered = FileChannel.open(path, StandardOpenOption.WRITE)) {
      buffered.write(ByteBuffer.allocate(1), size - 1);
    }
  }

  @Override
  public void truncate(long size) throws IOException {
    channel.truncate(size);
  }

  @Override
  public long getSize() throws IOException {
    return channel.size();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
