package io.onelog.metadata.ratis;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * A disk that can lose power in any operation, and on which another program can take every free
 * block. A power loss tears the running write, and keeps a prefix of the unsynced directory
 * changes.
 */
final class SimulatedVoterDisk implements VoterDisk {
  private static final int SECTOR_BYTES = 512;

  /** Ends the operation during which the power is lost. */
  static final class PowerLossException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private static final class Inode {
    byte[] bytes = new byte[0];
  }

  private final RandomGenerator random;

  /** The durable names, and then those after each later change. */
  private final List<Map<Path, Inode>> nameVersions = new ArrayList<>(List.of(new TreeMap<>()));

  private int remainingOperationCount = Integer.MAX_VALUE;
  private boolean isFull;

  SimulatedVoterDisk(RandomGenerator random) {
    this.random = random;
  }

  /** From now on no file can grow, whatever is deleted. */
  void fillDisk() {
    isFull = true;
  }

  void losePowerAfter(int operationCount) {
    remainingOperationCount = operationCount;
  }

  @Override
  public boolean mayExist(Path path) {
    return nameVersions.getLast().containsKey(path);
  }

  @Override
  public long getSize(Path path) {
    Inode inode = nameVersions.getLast().get(path);
    return inode == null ? 0 : inode.bytes.length;
  }

  @Override
  public byte[] readFile(Path path) throws IOException {
    return getInode(path).bytes.clone();
  }

  @Override
  public List<Path> listFiles(Path directory, String namePrefix) {
    return nameVersions.getLast().keySet().stream()
        .filter(path -> path.toString().startsWith(directory.resolve(namePrefix).toString()))
        .toList();
  }

  @Override
  public void createFile(Path path) {
    startNameChange().put(path, new Inode());
  }

  @Override
  public void overwriteFile(Path path, byte[] contents) throws IOException {
    writeBytes(getInode(path), 0, contents);
  }

  @Override
  public void writeZeros(Path path, long startPosition, long endPosition) throws IOException {
    Inode inode = getInode(path);
    writeBytes(inode, (int) startPosition, new byte[(int) (endPosition - startPosition)]);
    inode.bytes = Arrays.copyOf(inode.bytes, (int) endPosition);
  }

  @Override
  public void replaceFile(Path path, byte[] contents) throws IOException {
    Inode inode = new Inode();
    writeBytes(inode, 0, contents);
    startNameChange().put(path, inode);
    syncDirectory(path);
  }

  @Override
  public void moveFile(Path source, Path target) throws IOException {
    Inode inode = getInode(source);
    Map<Path, Inode> names = startNameChange();
    names.remove(source);
    names.put(target, inode);
  }

  @Override
  public void deleteFile(Path path) {
    startNameChange().remove(path);
  }

  @Override
  public void syncDirectory(Path directory) {
    countOperation();
    nameVersions.subList(0, nameVersions.size() - 1).clear();
  }

  private Inode getInode(Path path) throws IOException {
    Inode inode = nameVersions.getLast().get(path);
    if (inode == null) {
      throw new NoSuchFileException(path.toString());
    }
    return inode;
  }

  private Map<Path, Inode> startNameChange() {
    countOperation();
    nameVersions.add(new TreeMap<>(nameVersions.getLast()));
    return nameVersions.getLast();
  }

  private void writeBytes(Inode inode, int position, byte[] contents) throws IOException {
    if (position + contents.length > inode.bytes.length) {
      if (isFull) {
        throw new IOException("no space left on device");
      }
      inode.bytes = Arrays.copyOf(inode.bytes, position + contents.length);
    }
    for (int start = 0; start < contents.length; start += SECTOR_BYTES) {
      int length = Math.min(SECTOR_BYTES, contents.length - start);
      if (remainingOperationCount > 0 || random.nextBoolean()) {
        System.arraycopy(contents, start, inode.bytes, position + start, length);
      } else if (random.nextBoolean()) {
        Arrays.fill(inode.bytes, position + start, position + start + length, (byte) -1);
      }
    }
    countOperation();
  }

  private void countOperation() {
    if (remainingOperationCount-- == 0) {
      remainingOperationCount = Integer.MAX_VALUE;
      Map<Path, Inode> kept = nameVersions.get(random.nextInt(nameVersions.size()));
      nameVersions.clear();
      nameVersions.add(kept);
      throw new PowerLossException();
    }
  }
}
