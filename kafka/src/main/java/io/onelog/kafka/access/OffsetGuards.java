package io.onelog.kafka.access;

import static io.onelog.kafka.access.Guards.isGroupAllowed;
import static io.onelog.kafka.access.Guards.isStreamAllowed;
import static io.onelog.kafka.access.Guards.removeDenied;
import static io.onelog.metadata.access.AccessOperation.DESCRIBE;
import static io.onelog.metadata.access.AccessOperation.MANAGE;
import static io.onelog.metadata.access.AccessOperation.READ;

import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.KafkaRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponsePartition;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponseTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;

/**
 * Guards the APIs for committed offsets. Committing needs the right to read the stream too, because
 * an offset holds back the stream's retention.
 */
final class OffsetGuards {
  private static final int FIRST_VERSION_WITH_GROUP_ERROR = 2;
  private static final int FIRST_VERSION_WITH_GROUP_LIST = 8;

  private final Guards guards;

  OffsetGuards(Guards guards) {
    this.guards = guards;
  }

  void registerGuards(ApiRegistry registry) {
    registry.registerGuard(OffsetCommitRequestData.class, this::guardCommit);
    registry.registerGuard(OffsetDeleteRequestData.class, this::guardDelete);
    registry.registerGuard(
        OffsetFetchRequestData.class,
        (request, body) -> {
          if (request.getVersion() < FIRST_VERSION_WITH_GROUP_LIST) {
            guardSingleGroupFetch(request, body);
          } else {
            guardFetch(request, body);
          }
        });
  }

  private void guardCommit(KafkaRequest request, OffsetCommitRequestData body) {
    boolean isMember = isGroupAllowed(request, READ, body.groupId());
    var denied =
        removeDenied(
            body.topics(), topic -> isMember && isStreamAllowed(request, READ, topic.name()));
    request.editResponse(
        OffsetCommitResponseData.class,
        response -> {
          for (var topic : denied) {
            var result = new OffsetCommitResponseTopic().setName(topic.name());
            for (var partition : topic.partitions()) {
              result
                  .partitions()
                  .add(
                      new OffsetCommitResponsePartition()
                          .setPartitionIndex(partition.partitionIndex())
                          .setErrorCode(
                              isMember ? guards.denyTopic(request) : guards.denyGroup(request)));
            }
            response.topics().add(result);
          }
        });
    if (!isMember) {
      request.respond(new OffsetCommitResponseData());
    }
  }

  private void guardDelete(KafkaRequest request, OffsetDeleteRequestData body) {
    if (!isGroupAllowed(request, MANAGE, body.groupId())) {
      request.respond(new OffsetDeleteResponseData().setErrorCode(guards.denyGroup(request)));
      return;
    }
    var denied = removeDenied(body.topics(), topic -> isStreamAllowed(request, READ, topic.name()));
    request.editResponse(
        OffsetDeleteResponseData.class,
        response -> {
          for (var topic : denied) {
            var result = new OffsetDeleteResponseTopic().setName(topic.name());
            for (var partition : topic.partitions()) {
              result
                  .partitions()
                  .add(
                      new OffsetDeleteResponsePartition()
                          .setPartitionIndex(partition.partitionIndex())
                          .setErrorCode(guards.denyTopic(request)));
            }
            response.topics().add(result);
          }
        });
  }

  /** Fetching offsets changes nothing, so only the response is edited. */
  private void guardFetch(KafkaRequest request, OffsetFetchRequestData body) {
    List<OffsetFetchRequestGroup> denied =
        removeDenied(body.groups(), group -> isGroupAllowed(request, DESCRIBE, group.groupId()));
    Set<String> listedGroupIds = new HashSet<>();
    body.groups().stream()
        .filter(group -> group.topics() == null)
        .forEach(group -> listedGroupIds.add(group.groupId()));
    request.editResponse(
        OffsetFetchResponseData.class,
        response -> {
          response.setGroups(new ArrayList<>(response.groups()));
          for (OffsetFetchResponseGroup group : response.groups()) {
            hideTopics(request, group, listedGroupIds.contains(group.groupId()));
          }
          for (OffsetFetchRequestGroup group : denied) {
            response
                .groups()
                .add(
                    new OffsetFetchResponseGroup()
                        .setGroupId(group.groupId())
                        .setErrorCode(guards.denyGroup(request)));
          }
        });
  }

  private void hideTopics(KafkaRequest request, OffsetFetchResponseGroup group, boolean listsAll) {
    var denied =
        removeDenied(group.topics(), topic -> isStreamAllowed(request, DESCRIBE, topic.name()));
    if (listsAll) {
      return;
    }
    for (var topic : denied) {
      topic
          .partitions()
          .replaceAll(
              partition ->
                  new OffsetFetchResponsePartitions()
                      .setPartitionIndex(partition.partitionIndex())
                      .setCommittedOffset(-1)
                      .setErrorCode(guards.denyTopic(request)));
      group.topics().add(topic);
    }
  }

  private void guardSingleGroupFetch(KafkaRequest request, OffsetFetchRequestData body) {
    boolean isGroupVisible = isGroupAllowed(request, DESCRIBE, body.groupId());
    if (!isGroupVisible && request.getVersion() >= FIRST_VERSION_WITH_GROUP_ERROR) {
      request.respond(new OffsetFetchResponseData().setErrorCode(guards.denyGroup(request)));
      return;
    }
    request.editResponse(
        OffsetFetchResponseData.class,
        response -> {
          var denied =
              removeDenied(
                  response.topics(),
                  topic -> isGroupVisible && isStreamAllowed(request, DESCRIBE, topic.name()));
          if (body.topics() == null) {
            return;
          }
          for (var topic : denied) {
            topic
                .partitions()
                .replaceAll(
                    partition ->
                        new OffsetFetchResponsePartition()
                            .setPartitionIndex(partition.partitionIndex())
                            .setCommittedOffset(-1)
                            .setErrorCode(
                                isGroupVisible
                                    ? guards.denyTopic(request)
                                    : guards.denyGroup(request)));
            response.topics().add(topic);
          }
        });
  }
}
