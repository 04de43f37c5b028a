package regiondb.peer;

import com.google.cloud.bigtable.hbase2_x.BigtableConnection;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.security.User;

/** Adds the constructor that HBase 2.6 looks for. Google's adapter 2.20.0 has it; 2.15.6 not. */
public final class AdapterConnection extends BigtableConnection {
  /** Ignores attributes, which the Bigtable API does not have. */
  public AdapterConnection(
      Configuration settings, ExecutorService pool, User user, Map<String, byte[]> attributes)
      throws IOException {
    super(settings, pool, user);
  }
}
