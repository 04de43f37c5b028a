package regiondb.peer;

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
      Configuration settings = new Configuration(false);
      settings.set("google.bigtable.project.id", "any");
      settings.set("google.bigtable.instance.id", "any");
      settings.set(
          "google.bigtable.emulator.endpoint.host", "127.0.0.1:" + listener.getLocalPort());
      settings.set("google.bigtable.enable.client.side.metrics", "false");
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
