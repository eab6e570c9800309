package io.onelog.tiering.store;

import java.io.IOException;
import java.util.List;

/** The requests of an {@link ObjectStore}, as blocking calls. Thread-safe. */
public interface BlockingStore {
  void putObject(String key, List<byte[]> parts, boolean mayReplace) throws IOException;

  byte[] getObject(String key, long position, int length) throws IOException;

  List<String> listKeys(String prefix, String afterKey, int maxKeyCount) throws IOException;

  void deleteObjects(List<String> keys) throws IOException;
}
