package regiondb.peer;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.io.ImmutableBytesWritable;
import org.apache.hadoop.hbase.mapreduce.CopyTable;
import org.apache.hadoop.hbase.mapreduce.TableMapper;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.util.GenericOptionsParser;

/** Runs HBase's CopyTable for every version. It requires an empty target, as it deletes nothing. */
public final class InitialCopy {
  private InitialCopy() {}

  /** Replaces CopyTable's mapper, whose puts have no limit in bytes. */
  static final class RowMapper extends TableMapper<ImmutableBytesWritable, Put> {
    @Override
    protected void map(ImmutableBytesWritable key, Result row, Context context)
        throws IOException, InterruptedException {
      for (Put put : CatchUp.divideRow(row)) {
        context.write(key, put);
      }
    }
  }

  private static void checkTargetIsEmpty(Configuration settings, String name) throws IOException {
    if (!CatchUp.isTargetEmpty(settings, TableName.valueOf(name))) {
      throw new IllegalArgumentException(
          "TARGET=%s is not empty, and would keep rows that SOURCE no longer has;".formatted(name)
              + " drop it and create it again");
    }
  }

  /** Refuses a target that would discard cells which the source keeps. */
  static void checkFamilies(TableDescriptor source, TableDescriptor target) {
    for (ColumnFamilyDescriptor expected : source.getColumnFamilies()) {
      ColumnFamilyDescriptor actual = target.getColumnFamily(expected.getName());
      if (actual == null
          || actual.getMaxVersions() < expected.getMaxVersions()
          || actual.getTimeToLive() < expected.getTimeToLive()
          || actual.getTimeToLive() != HConstants.FOREVER
              && actual.getMinVersions() < expected.getMinVersions()) {
        throw new IllegalArgumentException(
            ("TARGET=%s would discard cells: its family %s has %s, expected at least %s;"
                    + " set them with regiondb table alter")
                .formatted(
                    target.getTableName(),
                    expected.getNameAsString(),
                    actual == null ? "no definition" : formatLimits(actual),
                    formatLimits(expected)));
      }
    }
  }

  static void checkFamilies(Configuration settings, String sourceName, String targetName)
      throws IOException {
    try (Connection sourceConnection = ConnectionFactory.createConnection(settings);
        Connection targetConnection = CatchUp.openTargetConnection(settings);
        Admin source = sourceConnection.getAdmin();
        Admin target = targetConnection.getAdmin()) {
      checkFamilies(
          source.getDescriptor(TableName.valueOf(sourceName)),
          target.getDescriptor(TableName.valueOf(targetName)));
    }
  }

  private static String formatLimits(ColumnFamilyDescriptor family) {
    int ttlSeconds = family.getTimeToLive();
    return "--max-versions %d --min-versions %d --ttl %ds"
        .formatted(
            family.getMaxVersions(),
            family.getMinVersions(),
            ttlSeconds == HConstants.FOREVER ? 0 : ttlSeconds);
  }

  /** Takes Hadoop's generic options and two table names. */
  public static void main(String[] commandLine) throws Exception {
    Configuration settings = HBaseConfiguration.create();
    String[] arguments = new GenericOptionsParser(settings, commandLine).getRemainingArgs();
    if (arguments.length != 2) {
      throw new IllegalArgumentException("usage: InitialCopy [-DNAME=VALUE]... SOURCE TARGET");
    }
    checkTargetIsEmpty(settings, arguments[1]);
    CatchUp.prepareSource(settings, TableName.valueOf(arguments[0]));
    checkFamilies(settings, arguments[0], arguments[1]);
    String[] copyArguments = {
      "--versions=" + Integer.MAX_VALUE,
      "--batch=" + CatchUp.PUT_CELL_COUNT,
      "--new.name=" + arguments[1],
      arguments[0]
    };
    CopyTable copy = new CopyTable();
    copy.setConf(settings);
    Job job = copy.createSubmittableJob(copyArguments);
    job.setJarByClass(InitialCopy.class);
    job.setMapperClass(RowMapper.class);
    System.exit(job.waitForCompletion(true) ? 0 : 1);
  }
}
