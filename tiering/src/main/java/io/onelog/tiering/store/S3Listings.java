package io.onelog.tiering.store;

import io.onelog.core.object.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Lists a bucket in the order that {@link ObjectStore#listKeys} promises, whatever order the server
 * has. Deletions and restores depend on it. Thread-safe.
 */
final class S3Listings {
  private static final String DELIMITER = "/";

  private final String bucket;

  /** False for a directory bucket, and once a response has broken the order or start-after. */
  private volatile boolean isServerOrdered;

  S3Listings(String bucket) {
    this.bucket = bucket;
    isServerOrdered = !bucket.endsWith("--x-s3") && !bucket.endsWith("--xa-s3");
  }

  /** As {@link ObjectStore#listKeys}, with whole keys. */
  List<String> listKeys(S3Client client, String prefix, String afterKey, int maxKeyCount) {
    List<String> keys = new ArrayList<>();
    if (!isServerOrdered || !addOrderedKeys(client, prefix, afterKey, keys)) {
      isServerOrdered = false;
      keys.clear();
      String directory = prefix.substring(0, prefix.lastIndexOf(DELIMITER) + 1);
      addKeysOfDirectory(client, directory, prefix, afterKey, maxKeyCount, keys);
    }
    return List.copyOf(keys.subList(0, Math.min(maxKeyCount, keys.size())));
  }

  /**
   * Adds a full page, because fewer keys can ascend by chance. A server may end a page early.
   * Returns false if a key is out of order.
   */
  private boolean addOrderedKeys(
      S3Client client, String prefix, String afterKey, List<String> keys) {
    for (ListObjectsV2Response page :
        client.listObjectsV2Paginator(
            list ->
                list.bucket(bucket)
                    .prefix(prefix)
                    .startAfter(afterKey.isEmpty() ? null : afterKey)
                    .maxKeys(ObjectStore.MAX_KEY_COUNT))) {
      for (S3Object object : page.contents()) {
        if (object.key().compareTo(keys.isEmpty() ? afterKey : keys.getLast()) <= 0) {
          return false;
        }
        keys.add(object.key());
      }
      if (keys.size() >= ObjectStore.MAX_KEY_COUNT) {
        break;
      }
    }
    return true;
  }

  /** Sorts one level at a time, so that it reads only the directories that hold a result. */
  private void addKeysOfDirectory(
      S3Client client,
      String directory,
      String prefix,
      String afterKey,
      int maxKeyCount,
      List<String> keys) {
    NavigableSet<String> children = new TreeSet<>();
    for (ListObjectsV2Response page :
        client.listObjectsV2Paginator(
            list -> list.bucket(bucket).prefix(directory).delimiter(DELIMITER))) {
      page.contents().forEach(object -> children.add(object.key()));
      page.commonPrefixes().forEach(child -> children.add(child.prefix()));
    }
    for (String child : children.tailSet(directory, false)) {
      if (keys.size() >= maxKeyCount) {
        return;
      }
      if (!child.startsWith(prefix)) {
        continue;
      }
      boolean isLater = child.compareTo(afterKey) > 0;
      if (child.endsWith(DELIMITER) && (isLater || afterKey.startsWith(child))) {
        addKeysOfDirectory(client, child, prefix, afterKey, maxKeyCount, keys);
      } else if (isLater) {
        keys.add(child);
      }
    }
  }
}
