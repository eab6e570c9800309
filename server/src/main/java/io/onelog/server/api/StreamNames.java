package io.onelog.server.api;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.StreamInfo;
import io.onelog.server.http.ApiException;
import io.onelog.server.http.ApiException.Code;

/** Converts between the streams of a metadata image and their names in the API. */
final class StreamNames {
  private StreamNames() {}

  /** Returns the stream's name, or {@code #ID} if it has been deleted. */
  static String getName(ClusterMetadata metadata, int streamId) {
    StreamInfo stream = metadata.getStoredStream(streamId);
    if (stream == null) {
      return "#" + streamId;
    }
    // A new stream may have the name of a sealed one.
    return stream.isSealed() ? stream.name() + "#" + streamId : stream.name();
  }

  /** Returns the stream called {@code name}, which is never the internal one, or throws. */
  static StreamInfo requireStream(ClusterMetadata metadata, String name) {
    requireSessionStream(metadata);
    StreamInfo stream = metadata.getStreamByName(name);
    if (stream == null) {
      throw new ApiException(Code.NOT_FOUND, "stream '" + name + "' does not exist");
    }
    return stream;
  }

  /** Throws while the node knows no stream, when "does not exist" might be a wrong answer. */
  static StreamInfo requireSessionStream(ClusterMetadata metadata) {
    StreamInfo stream = metadata.getSessionStream();
    if (stream == null) {
      throw new ApiException(Code.UNAVAILABLE, "this node has not received the cluster's streams");
    }
    return stream;
  }
}
