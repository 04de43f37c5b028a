package regiondb.peer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.junit.Test;

/** Tests the settings that the manual gives an application. */
public final class DocumentedSettingsTest {
  @Test
  public void noConnectionReachesHbase() throws IOException {
    String manual = Files.readString(Path.of("../../docs/migrating-from-hbase.md"));
    Configuration settings = new Configuration(false);
    for (String setting : manual.split("adapter=\\(")[1].split("\\)")[0].strip().split("\\s+")) {
      settings.set(setting.split("=")[0], setting.split("=")[1]);
    }
    try (ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      String address = "127.0.0.1:" + listener.getLocalPort();
      settings.set("google.bigtable.emulator.endpoint.host", address);
      settings.set("hbase.zookeeper.quorum", address);
      try (Connection connection = ConnectionFactory.createConnection(settings)) {
        assertEquals(AdapterConnection.class, connection.getClass());
      }
      ExecutionException refusal =
          assertThrows(
              ExecutionException.class,
              () -> ConnectionFactory.createAsyncConnection(settings).get(30, SECONDS));
      assertTrue(refusal.toString(), refusal.getMessage().contains("has no AsyncConnection"));
    }
  }
}
