package io.onelog.core.disk;

import java.io.IOException;

/** A write or an allocation failed because the file system has no free space. */
public final class DiskFullException extends IOException {
  public DiskFullException(String path) {
    super("no space left for " + path);
  }
}
