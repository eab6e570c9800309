package io.onelog.metadata.ratis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** The host's file system. */
final class NativeVoterDisk implements VoterDisk {
  @Override
  public boolean mayExist(Path path) {
    return !Files.notExists(path);
  }

  @Override
  public long getSize(Path path) {
    return path.toFile().length();
  }

  @Override
  public byte[] readFile(Path path) throws IOException {
    return Files.readAllBytes(path);
  }

  @Override
  public List<Path> listFiles(Path directory, String namePrefix) throws IOException {
    return AllocatedFiles.listFiles(directory, namePrefix);
  }

  @Override
  public void createFile(Path path) throws IOException {
    Files.createFile(path);
  }

  @Override
  public void overwriteFile(Path path, byte[] contents) throws IOException {
    AllocatedFiles.overwriteFile(path, contents);
  }

  @Override
  public void writeZeros(Path path, long startPosition, long endPosition) throws IOException {
    AllocatedFiles.writeZeros(path, startPosition, endPosition);
  }

  @Override
  public void replaceFile(Path path, byte[] contents) throws IOException {
    VoterDirectories.replaceFile(path, contents);
  }

  @Override
  public void moveFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void deleteFile(Path path) throws IOException {
    Files.delete(path);
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    VoterDirectories.syncPath(directory);
  }
}
