import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import org.apache.cassandra.db.Clustering;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.LivenessInfo;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.db.compaction.CompactionManager;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.db.rows.BTreeRow;
import org.apache.cassandra.db.rows.BufferCell;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.metrics.ReadRepairMetrics;
import org.apache.cassandra.schema.ColumnMetadata;
import org.apache.cassandra.schema.Schema;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.service.CassandraDaemon;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.apache.cassandra.utils.JsonUtils;

/**
 * Runs an unmodified CassandraDaemon, and serves over HTTP the nodetool operations that the
 * benchmark needs.
 */
public final class CassandraNode {
  /** Takes the address and the port of the HTTP server. */
  public static void main(String[] arguments) throws IOException {
    CassandraDaemon.main(new String[0]);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(arguments[0], Integer.parseInt(arguments[1])), 0);
    server.setExecutor(Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors()));
    server.createContext(
        "/",
        exchange -> {
          try {
            handleRequest(exchange);
          } catch (RuntimeException | Error failure) {
            failure.printStackTrace();
            throw failure;
          }
        });
    server.start();
  }

  private static ByteBuffer readField(ByteBuffer input) {
    int length = input.getInt();
    ByteBuffer field = input.slice(input.position(), length);
    input.position(input.position() + length);
    return field;
  }

  /**
   * Applies the local replicas in input: per row the meter, the timestamp, the clustering key and
   * each column's value.
   */
  private static void ingestRows(ColumnFamilyStore table, ByteBuffer input) {
    TableMetadata metadata = table.metadata();
    List<ColumnMetadata> columns = new ArrayList<>(metadata.regularColumns());
    Row.Builder row = BTreeRow.sortedBuilder();
    while (input.hasRemaining()) {
      int meter = input.getInt(input.position());
      DecoratedKey key = table.decorateKey(ByteBufferUtil.bytes(meter));
      boolean isReplica =
          table
              .keyspace
              .getReplicationStrategy()
              .isTokenInLocalNaturalOrPendingRange(key.getToken());
      PartitionUpdate.Builder update =
          new PartitionUpdate.Builder(metadata, key, metadata.regularAndStaticColumns(), 32);
      while (input.hasRemaining() && input.getInt(input.position()) == meter) {
        input.getInt();
        long timestamp = input.getLong();
        if (!isReplica) {
          for (int fieldIndex = 0; fieldIndex <= columns.size(); fieldIndex++) {
            int length = input.getInt();
            input.position(input.position() + length);
          }
          continue;
        }
        row.newRow(Clustering.make(readField(input)));
        row.addPrimaryKeyLivenessInfo(LivenessInfo.create(timestamp, timestamp / 1_000_000));
        for (ColumnMetadata column : columns) {
          row.addCell(BufferCell.live(column, timestamp, readField(input)));
        }
        update.add(row.build());
      }
      if (isReplica) {
        new Mutation(update.build()).applyUnsafe();
      }
    }
  }

  private static void handleRequest(HttpExchange exchange) throws IOException {
    TableMetadata metadata = Schema.instance.getTableMetadata("bench", "readings");
    ColumnFamilyStore table = metadata == null ? null : ColumnFamilyStore.getIfExists(metadata.id);
    switch (exchange.getRequestURI().getPath()) {
      case "/ingestRows" ->
          ingestRows(table, ByteBuffer.wrap(exchange.getRequestBody().readAllBytes()));
      case "/flushTable" -> table.forceBlockingFlush(ColumnFamilyStore.FlushReason.USER_FORCED);
      case "/disableCompaction" -> table.disableAutoCompaction();
      case "/enableCompaction" -> table.enableAutoCompaction();
      default -> {
        // Every request gets the state.
      }
    }
    Map<String, Object> state = new HashMap<>();
    state.put("liveAddresses", StorageService.instance.getLiveNodes());
    state.put("tokenCount", StorageService.instance.getTokenToEndpointMap().size());
    if (table != null) {
      state.put("fileCount", table.getLiveSSTables().size());
      state.put(
          "pendingCompactionCount",
          CompactionManager.instance.getPendingTasks()
              + CompactionManager.instance.getActiveCompactions());
      state.put(
          "counters",
          Map.of(
              "stored_bytes", table.metric.liveDiskSpaceUsed.getCount() / 3,
              "flush_count", table.metric.memtableSwitchCount.getCount(),
              "compaction_count", CompactionManager.instance.getTotalCompactionsCompleted(),
              "replica_read_count", table.metric.readLatency.latency.getCount(),
              "coordinator_read_count", table.metric.coordinatorReadLatency.getCount(),
              "speculative_retry_count", table.metric.speculativeRetries.getCount(),
              "digest_mismatch_count",
                  ReadRepairMetrics.repairedBlocking.getCount()
                      + ReadRepairMetrics.reconcileRead.getCount(),
              "jit_compilation_ms",
                  ManagementFactory.getCompilationMXBean().getTotalCompilationTime()));
    }
    byte[] body = JsonUtils.writeAsJsonString(state).getBytes(StandardCharsets.UTF_8);
    exchange.sendResponseHeaders(200, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }
}
