package regiondb.peer;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.AbstractBigtableConnection;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.filter.FirstKeyOnlyFilter;
import org.apache.hadoop.hbase.mapreduce.TableMapReduceUtil;
import org.apache.hadoop.hbase.mapreduce.TableOutputFormat;
import org.apache.hadoop.hbase.mapreduce.WALInputFormat;
import org.apache.hadoop.hbase.mapreduce.WALPlayer;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.apache.hadoop.hbase.wal.WALKey;
import org.apache.hadoop.io.BytesWritable;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.util.GenericOptionsParser;

/**
 * A MapReduce job that copies again each row that HBase's write-ahead logs show as changed. It
 * replaces whole rows instead of replaying the logs, because they record the deletion of a row or
 * family as "up to a timestamp", which the Bigtable API cannot express. The target is configured as
 * for CopyTable; docs/migrating-from-hbase.md has the steps.
 */
public final class CatchUp {
  /** Covers clock differences, and writes that were logged but not yet visible at SINCE. */
  private static final Duration OVERLAP = Duration.ofMinutes(1);

  private static final String SOURCE_PROPERTY = "catchup.source.table";
  private static final String TARGET_PROPERTY = TableOutputFormat.OUTPUT_TABLE;
  private static final String SINCE_PROPERTY = "catchup.since";
  private static final String ENABLE_TIME_PROPERTY = "catchup.accepted.enable.time";
  private static final int BATCH_ROW_COUNT = 500;

  /** The seqnumDuringOpen in hbase:meta of a region that opened for the first time, empty. */
  private static final long NEW_REGION_SEQUENCE_NUMBER = 2;

  /** Half of the adapter's limit for one mutation. */
  static final int PUT_CELL_COUNT = 50_000;

  /** A quarter of regiondb's limit for one mutation. */
  private static final int PUT_BYTES = 8 << 20;

  private CatchUp() {}

  /** Emits the key of each changed row. */
  static final class KeyMapper extends Mapper<WALKey, WALEdit, BytesWritable, NullWritable> {
    /** The families that every region had when it opened or closed; null before the first. */
    private Set<String> commonFamilies;

    @Override
    protected void map(WALKey key, WALEdit edit, Context context)
        throws IOException, InterruptedException {
      Configuration settings = context.getConfiguration();
      if (key.getWriteTime() < settings.getLong(SINCE_PROPERTY, 0)
          || !key.getTableName().equals(getTableName(settings, SOURCE_PROPERTY))) {
        return;
      }
      for (Cell cell : edit.getCells()) {
        if (!WALEdit.isMetaEditFamily(cell)) {
          context.write(new BytesWritable(CellUtil.cloneRow(cell)), NullWritable.get());
        } else if (WALEdit.getBulkLoadDescriptor(cell) != null) {
          throw new IOException(
              "a bulk load bypassed the log, so drop the target table and repeat the copy: " + key);
        } else if (WALEdit.getRegionEventDescriptor(cell) != null
            && key.getWriteTime() >= settings.getLong(SINCE_PROPERTY, 0) + OVERLAP.toMillis()) {
          Set<String> families = new TreeSet<>();
          for (var store : WALEdit.getRegionEventDescriptor(cell).getStoresList()) {
            families.add(store.getFamilyName().toStringUtf8());
          }
          if (commonFamilies != null) {
            families.retainAll(commonFamilies);
          }
          commonFamilies = families;
        }
      }
    }

    /** Refuses a target with cells in a family that was dropped, which logs no row. */
    @Override
    protected void cleanup(Context context) throws IOException {
      if (commonFamilies == null) {
        return;
      }
      Configuration settings = context.getConfiguration();
      TableName name = getTableName(settings, TARGET_PROPERTY);
      try (Connection connection = openTargetConnection(settings);
          Admin admin = connection.getAdmin();
          Table target = connection.getTable(name)) {
        for (byte[] family : admin.getDescriptor(name).getColumnFamilyNames()) {
          if (commonFamilies.contains(Bytes.toString(family))) {
            continue;
          }
          Scan scan = new Scan().addFamily(family).setFilter(new FirstKeyOnlyFilter()).setLimit(1);
          try (var scanner = target.getScanner(scan)) {
            if (scanner.next() != null) {
              throw new IOException(
                  ("the source lacked the family %s after SINCE, so drop it in the target, add it"
                          + " again if the source has it, and repeat this run with the same SINCE")
                      .formatted(Bytes.toString(family)));
            }
          }
        }
      }
    }
  }

  /** Replaces each row once, so that no older state can overtake a newer one. */
  static final class RowReducer extends Reducer<BytesWritable, NullWritable, NullWritable, Put> {
    @Override
    public void run(Context context) throws IOException, InterruptedException {
      Configuration settings = context.getConfiguration();
      try (Connection sourceConnection = ConnectionFactory.createConnection(settings);
          Connection targetConnection = openTargetConnection(settings);
          Table source = sourceConnection.getTable(getTableName(settings, SOURCE_PROPERTY));
          Table target = targetConnection.getTable(getTableName(settings, TARGET_PROPERTY))) {
        List<Get> gets = new ArrayList<>();
        while (context.nextKey()) {
          gets.add(new Get(context.getCurrentKey().copyBytes()).readAllVersions());
          if (gets.size() == BATCH_ROW_COUNT) {
            replaceRows(source, target, gets);
            gets.clear();
          }
        }
        replaceRows(source, target, gets);
      }
    }
  }

  /** Divides a row into puts within PUT_CELL_COUNT and, unless they have one cell, PUT_BYTES. */
  static List<Put> divideRow(Result row) throws IOException {
    List<Put> puts = new ArrayList<>();
    Put put = null;
    long putBytes = 0;
    while (row.advance()) {
      int cellBytes = row.current().getSerializedSize();
      if (put == null || put.size() == PUT_CELL_COUNT || putBytes + cellBytes > PUT_BYTES) {
        put = new Put(row.getRow());
        putBytes = 0;
        puts.add(put);
      }
      put.add(row.current());
      putBytes += cellBytes;
    }
    return puts;
  }

  private static void replaceRows(Table source, Table target, List<Get> gets)
      throws IOException, InterruptedException {
    Result[] rows = source.get(gets);
    List<RowMutations> replacements = new ArrayList<>();
    List<Put> remainders = new ArrayList<>();
    for (int index = 0; index < rows.length; index++) {
      Delete delete = new Delete(gets.get(index).getRow());
      List<Put> puts = divideRow(rows[index]);
      replacements.add(
          RowMutations.of(puts.isEmpty() ? List.of(delete) : List.of(delete, puts.remove(0))));
      remainders.addAll(puts);
    }
    target.batch(replacements, new Object[rows.length]);
    for (Put remainder : remainders) {
      target.put(remainder);
    }
  }

  /** Refuses HBase as the target, where each Delete would hide the cells of its Put. */
  static Connection openTargetConnection(Configuration settings) throws IOException {
    Connection connection =
        ConnectionFactory.createConnection(
            HBaseConfiguration.createClusterConf(
                settings, null, TableOutputFormat.OUTPUT_CONF_PREFIX));
    if (!(connection instanceof AbstractBigtableConnection)) {
      connection.close();
      throw new IllegalArgumentException(
          "the target is HBase, expected the adapter's settings with the prefix -D"
              + TableOutputFormat.OUTPUT_CONF_PREFIX);
    }
    return connection;
  }

  /** Checks the source, and flushes it, which syncs the log records of ASYNC_WAL writes. */
  static void prepareSource(Configuration settings, TableName name) throws IOException {
    try (Connection connection = ConnectionFactory.createConnection(settings)) {
      if (connection instanceof AbstractBigtableConnection) {
        throw new IllegalArgumentException(
            "the source is not HBase, expected the adapter's settings only with the prefix -D"
                + TableOutputFormat.OUTPUT_CONF_PREFIX);
      }
      try (Admin admin = connection.getAdmin()) {
        if (!admin.tableExists(name)) {
          throw new IllegalArgumentException("SOURCE=%s is not a table of HBase".formatted(name));
        }
        admin.flush(name);
      }
    }
  }

  /** Refuses a source whose writes bypass the logs by default. */
  static void checkDurability(TableDescriptor source) {
    if (source.getDurability() == Durability.SKIP_WAL) {
      throw new IllegalArgumentException(
          ("SOURCE=%s has DURABILITY=SKIP_WAL, so the logs lack its writes; alter that, drop the"
                  + " target table and repeat the copy")
              .formatted(source.getTableName()));
    }
  }

  static boolean isTargetEmpty(Configuration settings, TableName name) throws IOException {
    Scan scan = new Scan().setFilter(new FirstKeyOnlyFilter()).setOneRowLimit();
    try (Connection connection = openTargetConnection(settings);
        Table target = connection.getTable(name);
        var rows = target.getScanner(scan)) {
      return rows.next() == null;
    }
  }

  /** Reports whether every region of the table opened only once, empty, and not before since. */
  private static boolean hasOnlyNewRegions(Table meta, TableName name, Instant since)
      throws IOException {
    // hbase:meta compares the three comma-separated fields of a key, so a prefix scan omits rows.
    Scan scan = new Scan().withStartRow(Bytes.toBytes(name + ",,"));
    scan.withStopRow(Bytes.toBytes(name + " ,,"));
    int regionCount = 0;
    try (var regions = meta.getScanner(scan.addFamily(HConstants.CATALOG_FAMILY))) {
      for (Result region : regions) {
        Cell sequenceNumber =
            region.getColumnLatestCell(HConstants.CATALOG_FAMILY, HConstants.SEQNUM_QUALIFIER);
        if (sequenceNumber == null
            || sequenceNumber.getTimestamp() < since.toEpochMilli()
            || Bytes.toLong(CellUtil.cloneValue(sequenceNumber)) != NEW_REGION_SEQUENCE_NUMBER) {
          return false;
        }
        regionCount++;
      }
    }
    return regionCount > 0;
  }

  /**
   * A restore of a snapshot and a truncation log no row, but both need a disabled table. A source
   * with only new regions has every row in the logs, so the run is exact if the target is empty.
   */
  private static void checkEnableTime(Configuration settings, Instant since) throws IOException {
    TableName name = getTableName(settings, SOURCE_PROPERTY);
    try (Connection connection = ConnectionFactory.createConnection(settings);
        Admin admin = connection.getAdmin();
        Table meta = connection.getTable(TableName.META_TABLE_NAME)) {
      Cell state =
          meta.get(new Get(name.getName()))
              .getColumnLatestCell(HConstants.TABLE_FAMILY, HConstants.TABLE_STATE_QUALIFIER);
      Instant enableTime = Instant.ofEpochMilli(state.getTimestamp());
      if (!enableTime.isBefore(since)
          && !enableTime.toString().equals(settings.get(ENABLE_TIME_PROPERTY))
          && !(admin.isTableEnabled(name)
              && hasOnlyNewRegions(meta, name, since)
              && isTargetEmpty(settings, getTableName(settings, TARGET_PROPERTY)))) {
        throw new IllegalArgumentException(
            ("SOURCE=%s was enabled at %s, after SINCE; if it was restored, truncated, altered or"
                    + " created again, drop the target table and repeat the copy; otherwise pass"
                    + " -D%s=%2$s")
                .formatted(name, enableTime, ENABLE_TIME_PROPERTY));
      }
    }
  }

  private static TableName getTableName(Configuration settings, String property) {
    return TableName.valueOf(settings.get(property));
  }

  /** Lists the archive last, so that a log that moves there meanwhile is not missed. */
  static List<String> listLogs(Configuration settings, Instant since) throws IOException {
    Path root = CommonFSUtils.getWALRootDir(settings);
    FileSystem fileSystem = root.getFileSystem(settings);
    List<String> paths = new ArrayList<>();
    for (FileStatus log : fileSystem.globStatus(new Path(root, "WALs/*/*"))) {
      paths.add(log.getPath().toString());
    }
    // With hbase.separate.oldlogdir.by.regionserver, the archive has subdirectories.
    for (var logs = fileSystem.listFiles(new Path(root, "oldWALs"), true); logs.hasNext(); ) {
      FileStatus log = logs.next();
      // A crashed RegionServer can leave a file without a header.
      if (log.getLen() > 0 && log.getModificationTime() >= since.toEpochMilli()) {
        paths.add(log.getPath().toString());
      }
    }
    return paths;
  }

  /** Takes Hadoop's generic options, two table names, and SINCE as in 2027-01-08T07:00:00Z. */
  public static void main(String[] commandLine) throws Exception {
    Configuration settings = HBaseConfiguration.create();
    String[] arguments = new GenericOptionsParser(settings, commandLine).getRemainingArgs();
    if (arguments.length != 3) {
      throw new IllegalArgumentException("usage: CatchUp [-DNAME=VALUE]... SOURCE TARGET SINCE");
    }
    Instant since = Instant.parse(arguments[2]).minus(OVERLAP);
    Instant now = Instant.now();
    Duration retention = Duration.ofMillis(settings.getLong("hbase.master.logcleaner.ttl", 0));
    if (since.isAfter(now) || since.plus(retention).isBefore(now)) {
      throw new IllegalArgumentException(
          "SINCE=%s, expected a past time within hbase.master.logcleaner.ttl=%d ms"
              .formatted(arguments[2], retention.toMillis()));
    }
    settings.set(SOURCE_PROPERTY, arguments[0]);
    settings.set(TARGET_PROPERTY, arguments[1]);
    settings.setLong(SINCE_PROPERTY, since.toEpochMilli());
    openTargetConnection(settings).close();
    prepareSource(settings, getTableName(settings, SOURCE_PROPERTY));
    try (Connection connection = ConnectionFactory.createConnection(settings);
        Admin admin = connection.getAdmin()) {
      checkDurability(admin.getDescriptor(getTableName(settings, SOURCE_PROPERTY)));
    }
    checkEnableTime(settings, since.plus(OVERLAP));
    InitialCopy.checkFamilies(settings, arguments[0], arguments[1]);
    // The paths contain commas.
    settings.set(WALPlayer.INPUT_FILES_SEPARATOR_KEY, ";");
    settings.set(FileInputFormat.INPUT_DIR, String.join(";", listLogs(settings, since)));

    Job job = Job.getInstance(settings, "catch up " + arguments[0]);
    job.setJarByClass(CatchUp.class);
    job.setInputFormatClass(WALInputFormat.class);
    job.setMapperClass(KeyMapper.class);
    job.setMapOutputKeyClass(BytesWritable.class);
    job.setMapOutputValueClass(NullWritable.class);
    job.setReducerClass(RowReducer.class);
    job.setSpeculativeExecution(false);
    // It receives no records, but checks that the target table exists.
    job.setOutputFormatClass(TableOutputFormat.class);
    TableMapReduceUtil.addDependencyJars(job);
    TableMapReduceUtil.initCredentials(job);
    boolean isSuccessful = job.waitForCompletion(true);
    // The source's limits can be raised while the job runs.
    InitialCopy.checkFamilies(settings, arguments[0], arguments[1]);
    System.exit(isSuccessful ? 0 : 1);
  }
}
