package regiondb.peer;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;

/** The operations on servers. */
final class ClusterAdmin {
  private final Admin admin;

  ClusterAdmin(Connection connection) throws IOException {
    admin = connection.getAdmin();
  }

  /** Returns the start time of each live RegionServer by its port. */
  Map<Integer, Long> listLiveServers() throws IOException {
    return admin.getRegionServers().stream()
        .collect(Collectors.toMap(ServerName::getPort, ServerName::getStartCode, Math::max));
  }

  void setPaused(boolean isCompactionPaused, boolean isBalancerPaused) throws IOException {
    admin.compactionSwitch(!isCompactionPaused, List.of());
    admin.balancerSwitch(!isBalancerPaused, true);
  }

  void drainServer(int port) throws IOException {
    List<ServerName> servers =
        admin.getRegionServers().stream().filter(server -> server.getPort() == port).toList();
    admin.decommissionRegionServers(servers, true);
  }
}
