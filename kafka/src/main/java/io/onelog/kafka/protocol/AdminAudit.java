package io.onelog.kafka.protocol;

import io.onelog.security.AuditLog;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterClientQuotasResponseData;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreateAclsResponseData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** Writes the changes that Kafka's admin APIs make to the {@link AuditLog}. */
final class AdminAudit {
  private AdminAudit() {}

  /** Logs the outcome of {@code body}, which its guard has reduced to the authorized items. */
  static void auditRequest(KafkaRequest request, ApiMessage body) {
    if (isChange(body)) {
      String userName = request.getPermissions().getPrincipal().name();
      request.setResponseListener(response -> logOutcome(userName, body, response));
    }
  }

  static boolean isChange(ApiMessage body) {
    return switch (body) {
      case CreateTopicsRequestData data -> !data.validateOnly();
      case CreatePartitionsRequestData data -> !data.validateOnly();
      case AlterConfigsRequestData data -> !data.validateOnly();
      case IncrementalAlterConfigsRequestData data -> !data.validateOnly();
      case AlterClientQuotasRequestData data -> !data.validateOnly();
      case DeleteTopicsRequestData _,
          CreateAclsRequestData _,
          DeleteAclsRequestData _,
          AlterPartitionReassignmentsRequestData _,
          DeleteRecordsRequestData _,
          DeleteGroupsRequestData _,
          WriteTxnMarkersRequestData _,
          OffsetDeleteRequestData _ ->
          true;
      default -> false;
    };
  }

  /** A request whose items were all refused is only counted, so it cannot flood the log. */
  private static void logOutcome(String userName, ApiMessage body, ApiMessage response) {
    List<Errors> results = listErrorCodes(response).map(Errors::forCode).toList();
    boolean isApplied = results.contains(Errors.NONE);
    if (isApplied || results.contains(Errors.REQUEST_TIMED_OUT)) {
      AuditLog.logChange(
          userName, isApplied ? "applied" : "may have applied", body + " with results " + results);
    }
  }

  static Stream<Short> listErrorCodes(ApiMessage response) {
    return switch (response) {
      case CreateTopicsResponseData data -> data.topics().stream().map(item -> item.errorCode());
      case CreatePartitionsResponseData data ->
          data.results().stream().map(item -> item.errorCode());
      case AlterConfigsResponseData data -> data.responses().stream().map(item -> item.errorCode());
      case IncrementalAlterConfigsResponseData data ->
          data.responses().stream().map(item -> item.errorCode());
      case DeleteTopicsResponseData data -> data.responses().stream().map(item -> item.errorCode());
      case DeleteGroupsResponseData data -> data.results().stream().map(item -> item.errorCode());
      case DeleteRecordsResponseData data ->
          data.topics().stream()
              .flatMap(topic -> topic.partitions().stream())
              .map(item -> item.errorCode());
      case OffsetDeleteResponseData data ->
          data.topics().stream()
              .flatMap(topic -> topic.partitions().stream())
              .map(item -> item.errorCode());
      case WriteTxnMarkersResponseData data ->
          data.markers().stream()
              .flatMap(marker -> marker.topics().stream())
              .flatMap(topic -> topic.partitions().stream())
              .map(item -> item.errorCode());
      case CreateAclsResponseData data -> data.results().stream().map(item -> item.errorCode());
      case DeleteAclsResponseData data ->
          data.filterResults().stream().map(item -> item.errorCode());
      case AlterClientQuotasResponseData data ->
          data.entries().stream().map(item -> item.errorCode());
      case AlterPartitionReassignmentsResponseData data ->
          data.responses().stream()
              .flatMap(topic -> topic.partitions().stream())
              .map(item -> item.errorCode());
      default -> Stream.empty();
    };
  }
}
