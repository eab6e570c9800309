package io.onelog.simulation;

import io.onelog.simulation.history.Violation;
import io.onelog.tiering.store.BlockingStore;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.NavigableMap;

/** The view that {@code onelog restore} has of {@code objects}. It may never delete. */
record BlockingMapStore(NavigableMap<String, byte[]> objects) implements BlockingStore {
  @Override
  public void putObject(String key, List<byte[]> parts, boolean mayReplace) throws IOException {
    if (objects.putIfAbsent(key, parts.getFirst()) != null) {
      throw new FileAlreadyExistsException(key);
    }
  }

  @Override
  public byte[] getObject(String key, long position, int length) throws IOException {
    byte[] contents = objects.get(key);
    if (contents == null) {
      throw new NoSuchFileException(key);
    }
    return contents;
  }

  @Override
  public List<String> listKeys(String prefix, String afterKey, int maxKeyCount) {
    return objects.tailMap(afterKey, false).keySet().stream()
        .filter(key -> key.startsWith(prefix))
        .limit(maxKeyCount)
        .toList();
  }

  @Override
  public void deleteObjects(List<String> keys) {
    throw new Violation("restore", "a restore deletes " + keys);
  }
}
