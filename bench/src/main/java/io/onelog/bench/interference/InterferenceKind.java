package io.onelog.bench.interference;

import java.util.Locale;

/** The values of {@code --interference}. */
public enum InterferenceKind {
  NEW_SESSIONS,
  RECONNECT_LOOP,
  NEW_GROUPS,
  NEW_STREAMS,
  RETAINED_TOPICS,
  LARGE_RECORD,
  BROADCAST,
  STREAM_CHANGES,
  GROWTH,
  COMPRESSED_BATCHES,
  REQUEST_ELEMENTS,
  PACKET_FLOOD,
  BYTE_FLOOD,
  RETAINED_DEVICE,
  USER_PROPERTIES,
  RECORD_HEADERS;

  Interference createInterference() {
    return switch (this) {
      case NEW_SESSIONS -> new NewSessionsInterference();
      case RECONNECT_LOOP -> new ReconnectLoopInterference();
      case NEW_GROUPS -> new NewGroupsInterference();
      case NEW_STREAMS -> new NewStreamsInterference();
      case RETAINED_TOPICS -> new RetainedTopicsInterference();
      case LARGE_RECORD -> new LargeRecordInterference();
      case BROADCAST -> new BroadcastInterference();
      case STREAM_CHANGES -> new StreamChangesInterference();
      case GROWTH -> new GrowthInterference();
      case COMPRESSED_BATCHES -> new CompressedBatchesInterference();
      case REQUEST_ELEMENTS -> new RequestElementsInterference();
      case PACKET_FLOOD -> new PublishFloodInterference(1);
      case BYTE_FLOOD -> new PublishFloodInterference(1 << 20);
      case RETAINED_DEVICE -> new RetainedDeviceInterference();
      case USER_PROPERTIES -> new UserPropertiesInterference();
      case RECORD_HEADERS -> new RecordHeadersInterference();
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
