package regiondb.peer;

import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.RegionLocations;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.client.ConnectionRegistry;
import org.apache.hadoop.hbase.security.User;

/**
 * Fails every connection that would reach HBase. Only {@link AdapterConnection} needs no registry,
 * and ConnectionFactory.createAsyncConnection ignores the setting that selects it.
 */
public final class RefusingRegistry implements ConnectionRegistry {
  /** Has the signature that HBase looks for. */
  public RefusingRegistry(Configuration settings, User user) {}

  private static <T> CompletableFuture<T> refuseLookup() {
    return CompletableFuture.failedFuture(
        new DoNotRetryIOException(
            "this connection would use HBase instead of regiondb, which has no AsyncConnection;"
                + " call ConnectionFactory.createConnection with hbase.client.connection.impl="
                + AdapterConnection.class.getName()
                + ", or unset hbase.client.registry.impl for a connection to HBase"));
  }

  @Override
  public CompletableFuture<RegionLocations> getMetaRegionLocations() {
    return refuseLookup();
  }

  @Override
  public CompletableFuture<String> getClusterId() {
    return refuseLookup();
  }

  @Override
  public CompletableFuture<ServerName> getActiveMaster() {
    return refuseLookup();
  }

  @Override
  public String getConnectionString() {
    return "refused";
  }

  @Override
  public void close() {}
}
