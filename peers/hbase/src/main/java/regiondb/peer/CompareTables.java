package regiondb.peer;

import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.mapreduce.TableOutputFormat;
import org.apache.hadoop.hbase.mapreduce.replication.VerifyReplication;
import org.apache.hadoop.hbase.mapreduce.replication.VerifyReplication.Verifier;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.util.GenericOptionsParser;

/** Runs HBase's VerifyReplication for every version, and exits with status 1 if rows differ. */
public final class CompareTables {
  private static final String PEER_PREFIX = "verifyrep.peer.";

  private CompareTables() {}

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
    if (job == null || !job.waitForCompletion(true)) {
      System.exit(1);
    }
    long equalCount = job.getCounters().findCounter(Verifier.Counters.GOODROWS).getValue();
    long differingCount = job.getCounters().findCounter(Verifier.Counters.BADROWS).getValue();
    System.out.println("BADROWS=%d GOODROWS=%d".formatted(differingCount, equalCount));
    System.exit(differingCount == 0 ? 0 : 1);
  }
}
