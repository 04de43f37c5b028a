package regiondb.peer;

import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.junit.Test;

/** Tests the adapter against a port that closes every connection. */
public final class AdapterConnectionTest {
  @Test
  public void scanWithCachingReportsItsFailure() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      new Thread(() -> closeConnections(listener)).start();
      Configuration settings = buildSettings(listener);
      TableName name = TableName.valueOf("readings");
      try (Connection connection = new AdapterConnection(settings, null, null, Map.of())) {
        for (Table table :
            List.of(connection.getTable(name), connection.getTableBuilder(name, null).build())) {
          try (ResultScanner scanner = table.getScanner(new Scan().setCaching(1000))) {
            assertThrows(RuntimeException.class, scanner::next);
          }
        }
      }
    }
  }

  @Test
  public void snapshotIsKeptUnlessItsTtlIsSet() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      Configuration settings = buildSettings(listener);
      assertEquals(Integer.MAX_VALUE, getSnapshotTtlSeconds(settings));
      settings.setInt("google.bigtable.snapshot.default.ttl.secs", 86_400);
      assertEquals(86_400, getSnapshotTtlSeconds(settings));
    }
  }

  private static int getSnapshotTtlSeconds(Configuration settings) throws IOException {
    try (AdapterConnection connection = new AdapterConnection(settings, null, null, Map.of())) {
      return connection.getBigtableSettings().getTtlSecondsForBackup();
    }
  }

  private static Configuration buildSettings(ServerSocket listener) {
    Configuration settings = new Configuration(false);
    settings.set("google.bigtable.project.id", "any");
    settings.set("google.bigtable.instance.id", "any");
    settings.set("google.bigtable.emulator.endpoint.host", "127.0.0.1:" + listener.getLocalPort());
    settings.set("google.bigtable.enable.client.side.metrics", "false");
    return settings;
  }

  private static void closeConnections(ServerSocket listener) {
    try {
      while (true) {
        listener.accept().close();
      }
    } catch (IOException expected) {
      // The test has closed the listener.
    }
  }
}
