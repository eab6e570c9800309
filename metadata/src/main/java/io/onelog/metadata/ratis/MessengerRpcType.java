package io.onelog.metadata.ratis;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/** The plug-in through which Ratis finds a {@link MessengerRpc}. Ratis creates it by reflection. */
public final class MessengerRpcType implements RpcType {
  private static final String RPC_PARAMETER = "onelog.rpc";

  static Parameters createParameters(MessengerRpc rpc) {
    Parameters parameters = new Parameters();
    parameters.put(RPC_PARAMETER, rpc, MessengerRpc.class);
    return parameters;
  }

  @Override
  public String name() {
    return MessengerRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    MessengerRpc rpc = parameters.getNonNull(RPC_PARAMETER, MessengerRpc.class);
    return new ServerFactory() {
      @Override
      public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return rpc;
      }

      @Override
      public LogAppender newLogAppender(
          RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
        rpc.addFollower(follower);
        return new VoterAppender(server, leader, follower);
      }

      @Override
      public RpcType getRpcType() {
        return MessengerRpcType.this;
      }
    };
  }
}
