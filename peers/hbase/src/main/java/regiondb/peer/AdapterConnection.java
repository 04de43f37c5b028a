package regiondb.peer;

import com.google.cloud.bigtable.hbase.BigtableOptionsFactory;
import com.google.cloud.bigtable.hbase2_x.BigtableConnection;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.security.User;

/**
 * Google's adapter, with the constructor that HBase 2.6 looks for, scans that report errors, and
 * snapshots that are kept.
 */
public final class AdapterConnection extends BigtableConnection {
  private static final int NO_CACHING = -1;

  /** Ignores attributes, which the Bigtable API does not have. */
  public AdapterConnection(
      Configuration settings, ExecutorService pool, User user, Map<String, byte[]> attributes)
      throws IOException {
    super(addSnapshotTtl(settings), pool, user);
  }

  /** HBase keeps a snapshot, and the adapter's default is one day. Its maximum is 68 years. */
  private static Configuration addSnapshotTtl(Configuration settings) {
    Configuration completed = new Configuration(settings);
    completed.setIfUnset(
        BigtableOptionsFactory.BIGTABLE_SNAPSHOT_DEFAULT_TTL_SECS_KEY,
        Integer.toString(Integer.MAX_VALUE));
    return completed;
  }

  /** Ignores Scan.setCaching, with which the adapter takes a failed page for the table's end. */
  @Override
  public Table getTable(TableName name, ExecutorService pool) throws IOException {
    Table table = super.getTable(name, pool);
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          if (arguments != null && arguments[0] instanceof Scan scan) {
            scan.setCaching(NO_CACHING); // A copy would lose the ranges of a BigtableExtendedScan.
          }
          try {
            return method.invoke(table, arguments);
          } catch (InvocationTargetException error) {
            throw error.getCause();
          }
        };
    return (Table)
        Proxy.newProxyInstance(Table.class.getClassLoader(), new Class<?>[] {Table.class}, handler);
  }
}
