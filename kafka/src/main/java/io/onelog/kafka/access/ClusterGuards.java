package io.onelog.kafka.access;

import static io.onelog.metadata.access.AccessOperation.DESCRIBE;
import static io.onelog.metadata.access.AccessOperation.MANAGE;
import static io.onelog.metadata.access.Resource.ACCESS;
import static io.onelog.metadata.access.Resource.CLUSTER;

import io.onelog.kafka.admin.AdminRefusals;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.metadata.access.AccessOperation;
import io.onelog.metadata.access.Resource;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterReplicaLogDirsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DescribeAclsRequestData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeQuorumRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** Guards the APIs about nodes, placement, users and rules, with the rules of their HTTP routes. */
record ClusterGuards(Guards guards, ApiRegistry registry) {
  void registerGuards() {
    requireRule(DescribeLogDirsRequestData.class, DESCRIBE, CLUSTER);
    requireRule(AlterReplicaLogDirsRequestData.class, MANAGE, CLUSTER);
    requireRule(DescribeQuorumRequestData.class, DESCRIBE, CLUSTER);
    requireRule(ListPartitionReassignmentsRequestData.class, DESCRIBE, CLUSTER);
    requireRule(AlterPartitionReassignmentsRequestData.class, MANAGE, CLUSTER);
    requireRule(ElectLeadersRequestData.class, MANAGE, CLUSTER);
    requireRule(DescribeClientQuotasRequestData.class, DESCRIBE, ACCESS);
    requireRule(AlterClientQuotasRequestData.class, MANAGE, ACCESS);
    requireRule(DescribeAclsRequestData.class, DESCRIBE, ACCESS);
    requireRule(CreateAclsRequestData.class, MANAGE, ACCESS);
    requireRule(DeleteAclsRequestData.class, MANAGE, ACCESS);
    requireRule(DescribeUserScramCredentialsRequestData.class, DESCRIBE, ACCESS);
    requireRule(AlterUserScramCredentialsRequestData.class, MANAGE, ACCESS);
  }

  private <T extends ApiMessage> void requireRule(
      Class<T> bodyType, AccessOperation operation, Resource resource) {
    String message =
        "this needs the rule '%s %s'; see 'onelog rule list'".formatted(operation, resource);
    registry.registerGuard(
        bodyType,
        (request, body) -> {
          if (!request.getPermissions().isAllowed(operation, resource)) {
            Errors error = Errors.forCode(guards.denyCluster(request));
            request.respond(
                AdminRefusals.createResponse(body, request.getVersion(), error, message));
          }
        });
  }
}
