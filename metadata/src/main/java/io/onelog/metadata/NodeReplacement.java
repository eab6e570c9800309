package io.onelog.metadata;

/**
 * The controller's decision to rebuild a dead node's replicas on other nodes. It ends when the node
 * is removed, or has returned and no move away from it is left.
 *
 * @param isOverdue whether the node has been dead for the repair delay, so that all its replicas
 *     and its vote are replaced. Otherwise only shards that cannot write are repaired.
 * @param voterId the node that has been added to the voters in its stead, until one of the two has
 *     left them; otherwise {@link ShardInfo#NO_NODE}
 */
public record NodeReplacement(boolean isOverdue, int voterId) {}
