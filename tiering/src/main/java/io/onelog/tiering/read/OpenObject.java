package io.onelog.tiering.read;

import io.onelog.tiering.format.ObjectFooter;

/** An object whose footer has been loaded and verified. */
record OpenObject(String key, ObjectFooter footer) {
  int getBlockCount() {
    return footer.blocks().size();
  }

  ObjectFooter.Block getBlock(int blockIndex) {
    return footer.blocks().get(blockIndex);
  }
}
