package io.onelog.metadata.identity;

import io.onelog.core.disk.FileSystem;
import java.io.IOException;

/**
 * What an operator states about a data directory, because no node can infer it. Each is an empty
 * file, which the node deletes once it has acted on it.
 */
public enum Declaration {
  /**
   * {@code onelog cluster init}: the configured voters form a new cluster, unless one has a
   * cluster.
   */
  NEW_CLUSTER("declared-new-cluster"),

  /**
   * {@code onelog node restore}: the directory is a copy, and may lack what its node has
   * acknowledged.
   */
  RESTORED("declared-restored");

  private final String fileName;

  Declaration(String fileName) {
    this.fileName = fileName;
  }

  public String getFileName() {
    return fileName;
  }

  /** Durably stores this declaration. Blocks. */
  public void writeTo(FileSystem fileSystem) throws IOException {
    Declarations.createFile(fileSystem, fileName);
  }
}
