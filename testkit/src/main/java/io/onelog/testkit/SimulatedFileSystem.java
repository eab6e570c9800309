package io.onelog.testkit;

import io.onelog.core.disk.DiskFile;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.disk.IoExecutor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** One process's access to a {@link SimulatedDisk}. */
final class SimulatedFileSystem implements FileSystem {
  private final SimulatedLoop loop;
  private final SimulatedDisk disk;

  SimulatedFileSystem(SimulatedLoop loop, SimulatedDisk disk) {
    this.loop = loop;
    this.disk = disk;
  }

  @Override
  public IoExecutor createExecutor(String name) {
    return new SimulatedIoExecutor(loop, disk);
  }

  @Override
  public int getBlockSize() {
    return SimulatedDisk.SECTOR_BYTES;
  }

  @Override
  public ByteBuffer allocateAligned(int capacity) {
    return ByteBuffer.allocate(capacity);
  }

  @Override
  public DiskFile open(String path, boolean direct) throws IOException {
    return new SimulatedDiskFile(disk, disk.openFile(path), path, direct);
  }

  @Override
  public boolean exists(String path) {
    return disk.exists(path);
  }

  @Override
  public List<String> list(String directory) {
    return disk.list(directory);
  }

  @Override
  public void createDirectories(String directory) {
    disk.createDirectories(directory);
  }

  @Override
  public void rename(String source, String target) throws IOException {
    disk.rename(source, target);
  }

  @Override
  public void delete(String path) {
    disk.delete(path);
  }

  @Override
  public void syncDirectory(String directory) {
    disk.syncDirectory(directory);
  }

  @Override
  public long getFreeBytes() {
    return disk.getFreeBytes();
  }

  @Override
  public long getUsedBytes() {
    return disk.getUsedBytes();
  }
}
