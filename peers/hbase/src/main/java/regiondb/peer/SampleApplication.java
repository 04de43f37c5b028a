package regiondb.peer;

import static org.apache.hadoop.hbase.util.Bytes.toBytes;
import static org.apache.hadoop.hbase.util.Bytes.toStringBinary;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.util.GenericOptionsParser;

/** The application that the script check-migration migrates. It knows only HBase's API. */
public final class SampleApplication {
  private static final TableName TABLE = TableName.valueOf("readings");
  private static final String SNAPSHOT_NAME = "readings-snapshot";
  private static final byte[] READINGS = toBytes("m");
  private static final byte[] STATUS = toBytes("s");
  private static final byte[] KWH = toBytes("kwh");
  private static final byte[] COUNT = toBytes("count");
  private static final int ROW_COUNT = 20_000;
  private static final int VERSION_COUNT = 3;
  private static final long FIRST_TIMESTAMP = 1_700_000_000_123L;

  private SampleApplication() {}

  /** Takes Hadoop's generic options, and the names of the steps to run. */
  public static void main(String[] commandLine) throws IOException {
    Configuration settings = HBaseConfiguration.create();
    String[] steps = new GenericOptionsParser(settings, commandLine).getRemainingArgs();
    try (Connection connection = ConnectionFactory.createConnection(settings);
        Table table = connection.getTable(TABLE)) {
      for (String step : steps) {
        switch (step) {
          case "create" -> createTable(connection);
          case "load" -> loadRows(table);
          case "change" -> changeRows(table, settings.getInt("first.row", 0));
          case "delete-by-time" -> {
            table.delete(new Delete(formatKey(10)).addFamily(READINGS, FIRST_TIMESTAMP + 1));
            table.delete(new Delete(formatKey(11)).addFamilyVersion(READINGS, FIRST_TIMESTAMP + 1));
          }
          case "write-wide-row" -> table.put(buildWidePut(settings.getInt("first.row", 0) + 20));
          case "write-large-row" -> table.put(buildLargePut(settings.getInt("first.row", 0) + 22));
          case "write-asynchronously" ->
              table.put(
                  new Put(formatKey(21))
                      .addColumn(READINGS, KWH, toBytes("unsynced"))
                      .setDurability(Durability.ASYNC_WAL));
          case "snapshot" -> connection.getAdmin().snapshot(SNAPSHOT_NAME, TABLE);
          case "restore-snapshot" -> {
            connection.getAdmin().disableTable(TABLE);
            connection.getAdmin().restoreSnapshot(SNAPSHOT_NAME);
            connection.getAdmin().enableTable(TABLE);
          }
          case "clone-snapshot" -> connection.getAdmin().cloneSnapshot(SNAPSHOT_NAME, TABLE);
          case "truncate-table" -> {
            connection.getAdmin().disableTable(TABLE);
            connection.getAdmin().truncateTable(TABLE, true);
          }
          case "drop-table" -> {
            connection.getAdmin().disableTable(TABLE);
            connection.getAdmin().deleteTable(TABLE);
          }
          case "recreate-family" -> {
            connection.getAdmin().deleteColumnFamily(TABLE, STATUS);
            connection.getAdmin().addColumnFamily(TABLE, ColumnFamilyDescriptorBuilder.of(STATUS));
          }
          case "archive-logs" -> archiveLogs(connection);
          case "print" -> printCells(table);
          default -> throw new IllegalArgumentException("unknown step " + step);
        }
      }
    }
  }

  /** Returns a key that is not valid UTF-8. */
  private static byte[] formatKey(int index) {
    byte[] key = toBytes("%05d#".formatted(index));
    key[key.length - 1] = (byte) 0xff;
    return key;
  }

  private static void createTable(Connection connection) throws IOException {
    TableDescriptorBuilder table = TableDescriptorBuilder.newBuilder(TABLE);
    table.setColumnFamily(
        ColumnFamilyDescriptorBuilder.newBuilder(READINGS).setMaxVersions(VERSION_COUNT).build());
    table.setColumnFamily(ColumnFamilyDescriptorBuilder.of(STATUS));
    connection.getAdmin().createTable(table.build(), new byte[][] {formatKey(ROW_COUNT / 2)});
  }

  /** Bypasses the log, so that CatchUp cannot make up for a faulty copy. */
  private static void loadRows(Table table) throws IOException {
    List<Put> puts = buildPuts(0, ROW_COUNT, FIRST_TIMESTAMP);
    puts.forEach(put -> put.setDurability(Durability.SKIP_WAL));
    table.put(puts);
  }

  private static List<Put> buildPuts(int start, int end, long timestamp) {
    List<Put> puts = new ArrayList<>();
    for (int index = start; index < end; index++) {
      Put put = new Put(formatKey(index)).addColumn(STATUS, COUNT, timestamp, toBytes(1L));
      for (int version = 0; version < VERSION_COUNT; version++) {
        put.addColumn(READINGS, KWH, timestamp + version, toBytes(index + "." + version));
      }
      puts.add(put);
    }
    return puts;
  }

  /** Exceeds the adapter's limit of 100,000 cells per mutation. */
  private static Put buildWidePut(int rowIndex) {
    Put put = new Put(formatKey(rowIndex));
    for (int index = 0; index <= 100_000; index++) {
      put.addColumn(READINGS, toBytes(index), FIRST_TIMESTAMP, KWH);
    }
    return put;
  }

  /** Exceeds regiondb's limit of 32 MiB per mutation. */
  private static Put buildLargePut(int rowIndex) {
    Put put = new Put(formatKey(rowIndex));
    for (int index = 0; index < 35_040; index++) {
      put.addColumn(READINGS, toBytes(index), FIRST_TIMESTAMP, toBytes("x".repeat(1000)));
    }
    return put;
  }

  private static void changeRows(Table table, int first) throws IOException {
    table.delete(new Delete(formatKey(first + 1)));
    table.delete(new Delete(formatKey(first + 2)).addFamily(READINGS));
    table.delete(new Delete(formatKey(first + 3)).addColumns(READINGS, KWH, FIRST_TIMESTAMP + 1));
    table.delete(new Delete(formatKey(first + 4)).addColumn(READINGS, KWH, FIRST_TIMESTAMP + 1));
    table.incrementColumnValue(formatKey(first + 5), STATUS, COUNT, 1);
    table.put(new Put(formatKey(first + 6)).addColumn(READINGS, KWH, toBytes("current")));
    table.put(buildPuts(first + 100, first + 1000, FIRST_TIMESTAMP + 2));
    table.put(buildPuts(ROW_COUNT + first, ROW_COUNT + first + 100, FIRST_TIMESTAMP));
  }

  private static void archiveLogs(Connection connection) throws IOException {
    connection.getAdmin().flush(TABLE);
    for (var server : connection.getAdmin().getRegionServers()) {
      connection.getAdmin().rollWALWriter(server);
    }
  }

  private static void printCells(Table table) throws IOException {
    for (Result row : table.getScanner(new Scan().readAllVersions())) {
      for (Cell cell : row.rawCells()) {
        System.out.printf(
            "%d %s %s:%s %s%n",
            cell.getTimestamp(),
            toStringBinary(row.getRow()),
            toStringBinary(CellUtil.cloneFamily(cell)),
            toStringBinary(CellUtil.cloneQualifier(cell)),
            toStringBinary(CellUtil.cloneValue(cell)));
      }
    }
  }
}
