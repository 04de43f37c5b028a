package regiondb.peer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.logging.Logger;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.io.ImmutableBytesWritable;
import org.apache.hadoop.hbase.mapreduce.TableInputFormat;
import org.apache.hadoop.hbase.mapreduce.TableMapReduceUtil;
import org.apache.hadoop.hbase.mapreduce.TableOutputFormat;
import org.apache.hadoop.hbase.mapreduce.TableSplit;
import org.apache.hadoop.hbase.mapreduce.replication.VerifyReplication;
import org.apache.hadoop.hbase.mapreduce.replication.VerifyReplication.Verifier;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.util.GenericOptionsParser;

/** Runs HBase's VerifyReplication for every version, and exits with status 1 if rows differ. */
public final class CompareTables {
  private static final String PEER_PREFIX = "verifyrep.peer.";

  private CompareTables() {}

  /** Adds the target's rows that precede the first source row of a split, which Verifier skips. */
  static final class RangeVerifier extends Verifier {
    private static final Logger LOGGER = Logger.getLogger(RangeVerifier.class.getName());

    private byte[] firstSourceKey;

    @Override
    public void map(ImmutableBytesWritable key, Result row, Context context) throws IOException {
      if (firstSourceKey == null) {
        firstSourceKey = row.getRow();
      }
      super.map(key, row, context);
    }

    @Override
    public void run(Context context) throws IOException, InterruptedException {
      super.run(context);
      Configuration settings = context.getConfiguration();
      TableSplit split = (TableSplit) context.getInputSplit();
      if (Arrays.equals(split.getStartRow(), firstSourceKey)) {
        return;
      }
      Scan scan =
          TableMapReduceUtil.convertStringToScan(settings.get(TableInputFormat.SCAN))
              .withStartRow(split.getStartRow())
              .withStopRow(firstSourceKey == null ? split.getEndRow() : firstSourceKey);
      TableName name = TableName.valueOf(settings.get(TableOutputFormat.OUTPUT_TABLE));
      try (Connection connection = CatchUp.openTargetConnection(settings);
          Table target = connection.getTable(name);
          ResultScanner scanner = target.getScanner(scan)) {
        for (Result row : scanner) {
          LOGGER.severe("ONLY_IN_PEER_TABLE_ROWS, rowkey=" + Bytes.toStringBinary(row.getRow()));
          context.getCounter(Counters.ONLY_IN_PEER_TABLE_ROWS).increment(1);
          context.getCounter(Counters.BADROWS).increment(1);
        }
      }
    }
  }

  /** Takes Hadoop's generic options, VerifyReplication's options and two table names. */
  public static void main(String[] commandLine) throws Exception {
    Configuration settings = HBaseConfiguration.create();
    String[] arguments = new GenericOptionsParser(settings, commandLine).getRemainingArgs();
    int optionCount = arguments.length - 2;
    if (optionCount < 0) {
      throw new IllegalArgumentException(
          "usage: CompareTables [-DNAME=VALUE]... [--startrow=KEY] [--stoprow=KEY] SOURCE TARGET");
    }
    // These refuse settings with which the job would compare a table with itself.
    CatchUp.openTargetConnection(settings).close();
    CatchUp.prepareSource(settings, TableName.valueOf(arguments[optionCount]));
    settings
        .getPropsWithPrefix(TableOutputFormat.OUTPUT_CONF_PREFIX)
        .forEach((name, value) -> settings.set(PEER_PREFIX + name, value));
    settings.setIfUnset("hbase.mapreduce.scan.cachedrows", "1000");
    List<String> jobArguments = new ArrayList<>();
    jobArguments.add("--versions=" + Integer.MAX_VALUE);
    jobArguments.add("--peerTableName=" + arguments[optionCount + 1]);
    jobArguments.addAll(List.of(arguments).subList(0, optionCount));
    jobArguments.addAll(List.of("localhost:1:/unused", arguments[optionCount]));
    Job job =
        new VerifyReplication().createSubmittableJob(settings, jobArguments.toArray(String[]::new));
    if (job == null) {
      System.exit(1);
    }
    job.setJarByClass(CompareTables.class);
    job.setMapperClass(RangeVerifier.class);
    job.getConfiguration().set(TableOutputFormat.OUTPUT_TABLE, arguments[optionCount + 1]);
    if (!job.waitForCompletion(true)) {
      System.exit(1);
    }
    long equalCount = job.getCounters().findCounter(Verifier.Counters.GOODROWS).getValue();
    long differingCount = job.getCounters().findCounter(Verifier.Counters.BADROWS).getValue();
    System.out.println("BADROWS=%d GOODROWS=%d".formatted(differingCount, equalCount));
    System.exit(differingCount == 0 ? 0 : 1);
  }
}
