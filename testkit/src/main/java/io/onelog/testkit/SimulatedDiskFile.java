package io.onelog.testkit;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.core.disk.DiskFile;
import io.onelog.core.disk.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;

/**
 * An open {@link SimulatedFile}. It enforces the alignment of direct I/O and the disk's capacity.
 */
final class SimulatedDiskFile implements DiskFile {
  private final SimulatedDisk disk;
  private final SimulatedFile file;
  private final String path;
  private final boolean direct;
  private boolean closed;

  SimulatedDiskFile(SimulatedDisk disk, SimulatedFile file, String path, boolean direct) {
    this.disk = disk;
    this.file = file;
    this.path = path;
    this.direct = direct;
  }

  @Override
  public int read(ByteBuffer target, long position) throws IOException {
    checkAlignment(target, position);
    disk.checkReadable(path, position, target.remaining());
    return getOpenFile().read(target, Math.toIntExact(position));
  }

  @Override
  public void write(ByteBuffer source, long position) throws IOException {
    checkAlignment(source, position);
    reserveSpace(position + source.remaining());
    getOpenFile().write(source, Math.toIntExact(position));
  }

  @Override
  public void sync() throws IOException {
    disk.syncFile(getOpenFile());
  }

  @Override
  public void allocate(long size) throws IOException {
    reserveSpace(size);
    getOpenFile().resize(Math.toIntExact(Math.max(size, file.getSize())));
  }

  @Override
  public void truncate(long size) throws IOException {
    disk.countOperation();
    getOpenFile().resize((int) Math.min(size, file.getSize()));
  }

  @Override
  public long getSize() throws IOException {
    return getOpenFile().getSize();
  }

  @Override
  public void close() {
    closed = true;
  }

  private SimulatedFile getOpenFile() throws IOException {
    if (closed) {
      throw new ClosedChannelException();
    }
    return file;
  }

  private void reserveSpace(long size) throws DiskFullException {
    disk.countOperation();
    if (size > file.getSize() && size - file.getSize() > disk.getFreeBytes()) {
      throw new DiskFullException(path);
    }
  }

  private void checkAlignment(ByteBuffer buffer, long position) {
    checkInvariant(
        !direct
            || (position | buffer.remaining() | buffer.position()) % SimulatedDisk.SECTOR_BYTES
                == 0,
        "unaligned direct I/O: position=%d, length=%d, path=%s",
        position,
        buffer.remaining(),
        path);
  }
}
