package regiondb.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.wal.AbstractFSWALProvider;
import org.apache.hadoop.hbase.zookeeper.ZKUtil;
import org.apache.hadoop.hbase.zookeeper.ZKWatcher;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hbase.thirdparty.com.google.gson.Gson;
import org.apache.zookeeper.KeeperException;

/** Offers HBase's administration API to the benchmark, as JSON over HTTP on loopback. */
public final class AdminServer {
  /** The arguments of all methods. Keys are in base64; a port identifies a RegionServer. */
  private record Request(
      String table,
      String key,
      List<String> splitKeys,
      int port,
      boolean isCompactionPaused,
      boolean isBalancerPaused) {
    byte[] decodeKey() {
      return Base64.getDecoder().decode(key);
    }

    byte[][] decodeSplitKeys() {
      return splitKeys == null
          ? null
          : splitKeys.stream().map(Base64.getDecoder()::decode).toArray(byte[][]::new);
    }
  }

  private final Gson gson = new Gson();
  private final Configuration configuration = HBaseConfiguration.create();
  private Connection connection;
  private ZKWatcher zooKeeper;

  private AdminServer() {}

  /** Serves on the port of the system property bench.port until the process is killed. */
  public static void main(String[] arguments) throws IOException {
    InetSocketAddress address =
        new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.getInteger("bench.port"));
    HttpServer server = HttpServer.create(address, 0);
    server.createContext("/", new AdminServer()::handleExchange);
    server.setExecutor(Executors.newCachedThreadPool());
    server.start();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    int status = HttpURLConnection.HTTP_OK;
    String response;
    try {
      Request request =
          gson.fromJson(new InputStreamReader(exchange.getRequestBody(), UTF_8), Request.class);
      response = gson.toJson(runMethod(exchange.getRequestURI().getPath().substring(1), request));
    } catch (Exception exception) {
      status = HttpURLConnection.HTTP_INTERNAL_ERROR;
      response = exception.toString().lines().findFirst().orElseThrow();
    }
    try (exchange) {
      byte[] body = response.getBytes(UTF_8);
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  /** Connects on first use, because this process starts before the Master. */
  private synchronized Connection getConnection() throws IOException {
    if (connection == null) {
      zooKeeper = new ZKWatcher(configuration, "bench", null);
      connection = ConnectionFactory.createConnection(configuration);
    }
    return connection;
  }

  private Object runMethod(String method, Request request) throws Exception {
    DistributedFileSystem hdfs = (DistributedFileSystem) FileSystem.get(configuration);
    if (method.equals("countDataNodes")) {
      return hdfs.getDataNodeStats(DatanodeReportType.LIVE).length;
    }
    ClusterAdmin cluster = new ClusterAdmin(getConnection());
    if (method.equals("listLiveServers")) {
      return cluster.listLiveServers();
    }
    TableName name = TableName.valueOf(request.table());
    TableAdmin table = new TableAdmin(getConnection(), name);
    switch (method) {
      case "getStoredBytes" -> {
        return hdfs.getContentSummary(
                CommonFSUtils.getTableDir(CommonFSUtils.getRootDir(configuration), name))
            .getLength();
      }
      case "getLogBytes" -> {
        return getLogBytes(hdfs);
      }
      case "listRegions" -> {
        return table.listRegions();
      }
      case "createTable" -> table.createTable(request.decodeSplitKeys());
      case "flushTable" -> table.flushTable();
      case "flushRegion" -> table.flushRegion(request.decodeKey());
      case "compactRegion" -> table.compactRegion(request.decodeKey());
      case "moveRegion" -> table.moveRegion(request.decodeKey());
      case "splitRegion" -> table.splitRegion(request.decodeKey());
      case "mergeRegion" -> table.mergeRegion(request.decodeKey());
      case "setPaused" ->
          cluster.setPaused(request.isCompactionPaused(), request.isBalancerPaused());
      case "drainServer" -> cluster.drainServer(request.port());
      case "deleteZnode" -> deleteZnode(request.port());
      default -> throw new IllegalArgumentException("unknown method " + method);
    }
    return null;
  }

  /** Returns the size of each RegionServer's closed log files by its port. */
  private Map<Integer, Long> getLogBytes(FileSystem hdfs) throws IOException {
    Map<Integer, Long> bytesByPort = new HashMap<>();
    Path pattern = new Path(CommonFSUtils.getWALRootDir(configuration), "WALs/*/*");
    for (FileStatus log : hdfs.globStatus(pattern)) {
      int port = AbstractFSWALProvider.getServerNameFromWALDirectoryName(log.getPath()).getPort();
      bytesByPort.merge(port, log.getLen(), Long::sum);
    }
    return bytesByPort;
  }

  private void deleteZnode(int port) throws KeeperException {
    String parent = zooKeeper.getZNodePaths().rsZNode;
    for (String serverName : ZKUtil.listChildrenNoWatch(zooKeeper, parent)) {
      if (serverName.contains("," + port + ",")) {
        ZKUtil.deleteNodeFailSilent(zooKeeper, parent + "/" + serverName);
      }
    }
  }
}
