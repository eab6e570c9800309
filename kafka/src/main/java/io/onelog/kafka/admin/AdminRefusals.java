package io.onelog.kafka.admin;

import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.kafka.protocol.RequestHandler;
import io.onelog.metadata.Command;
import java.util.Collections;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreateAclsResponseData;
import org.apache.kafka.common.message.CreateAclsResponseData.AclCreationResult;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.message.DeleteAclsResponseData.DeleteAclsFilterResult;
import org.apache.kafka.common.message.DescribeAclsRequestData;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;
import org.jspecify.annotations.Nullable;

/** Builds the response that refuses a whole request about the cluster, its users or its rules. */
public final class AdminRefusals {
  private AdminRefusals() {}

  /** Returns the refusal of {@code body}, with {@code message} where the API has such a field. */
  public static ApiMessage createResponse(
      ApiMessage body, short version, Errors error, @Nullable String message) {
    short code = error.code();
    return switch (body) {
      // The codec's classes for these three throw for values that a request may well hold.
      case DescribeAclsRequestData _ ->
          new DescribeAclsResponseData().setErrorCode(code).setErrorMessage(message);
      case CreateAclsRequestData data ->
          new CreateAclsResponseData()
              .setResults(
                  Collections.nCopies(
                      data.creations().size(),
                      new AclCreationResult().setErrorCode(code).setErrorMessage(message)));
      case DeleteAclsRequestData data ->
          new DeleteAclsResponseData()
              .setFilterResults(
                  Collections.nCopies(
                      data.filters().size(),
                      new DeleteAclsFilterResult().setErrorCode(code).setErrorMessage(message)));
      default ->
          AbstractRequest.parseRequest(
                  ApiKeys.forId(body.apiKey()),
                  version,
                  MessageUtil.toByteBufferAccessor(body, version))
              .request
              .getErrorResponse(0, error.exception(message))
              .data();
    };
  }

  static void refuseRequest(
      KafkaRequest request, ApiMessage body, AdminResult reason, ErrorCounter errors) {
    errors.recordError(reason.error());
    request.respond(createResponse(body, request.getVersion(), reason.error(), reason.message()));
  }

  /**
   * Returns a handler that runs {@code handler} once the local image has every earlier change, and
   * refuses the request if the controller does not answer.
   */
  static <T extends ApiMessage> RequestHandler<T> requireCurrentMetadata(
      ClusterView cluster, ErrorCounter errors, RequestHandler<T> handler) {
    return (request, body) ->
        AdminCommands.submitCommand(
            cluster,
            new Command.Barrier(),
            barrier -> {
              if (barrier.isOk()) {
                handler.handleRequest(request, body);
              } else {
                refuseRequest(request, body, barrier, errors);
              }
            });
  }
}
