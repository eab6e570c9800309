package io.onelog.storage;

import java.io.IOException;

/** An intact file has a format version that this build cannot read. It must not pass for damage. */
public final class UnsupportedFormatException extends IOException {
  private static final long serialVersionUID = 1;

  public UnsupportedFormatException(String path, int version, int maxVersion) {
    super(
        "%s has format version=%d, and this build reads up to version=%d: run the build that wrote the file"
            .formatted(path, version, maxVersion));
  }
}
