package regiondb.peer;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.AsyncConnection;
import org.apache.hadoop.hbase.client.AsyncTable;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.util.Bytes;

/** Sends open-loop uniform gets with HBase's own client, to cross-check the Go driver. */
public final class GetLoad {
  private static final long FIRST_READING_TIME = 1_700_000_100L;
  private static final double NANOSECONDS_PER_SECOND = 1e9;
  private static final int CONNECTIONS_PER_SERVER = 8;

  /** The parameters of the workload's readings. */
  private record Dataset(int meterCount, int readingCount, int intervalSeconds, int columnCount) {
    byte[] sampleKey(SplittableRandom random) {
      String meter = Integer.toString(random.nextInt(meterCount));
      long time = FIRST_READING_TIME + (long) random.nextInt(readingCount) * intervalSeconds;
      return Bytes.toBytes("0".repeat(10 - meter.length()) + meter + "#" + time);
    }
  }

  private GetLoad() {}

  /** Takes: table, rate, warm-up seconds, measured seconds, and the fields of Dataset. */
  public static void main(String[] arguments) throws Exception {
    TableName name = TableName.valueOf(arguments[0]);
    double rate = Double.parseDouble(arguments[1]);
    int warmupCount = (int) (rate * Double.parseDouble(arguments[2]));
    int measuredCount = (int) (rate * Double.parseDouble(arguments[3]));
    int[] fields = Arrays.stream(arguments).skip(4).mapToInt(Integer::parseInt).toArray();
    Dataset dataset = new Dataset(fields[0], fields[1], fields[2], fields[3]);

    Configuration configuration = HBaseConfiguration.create();
    configuration.setInt("hbase.client.ipc.pool.size", CONNECTIONS_PER_SERVER);
    try (AsyncConnection connection =
        ConnectionFactory.createAsyncConnection(configuration).get()) {
      connection.getRegionLocator(name).getAllRegionLocations().get();
      sendGets(connection.getTable(name), dataset, rate, warmupCount);
      long start = System.nanoTime();
      long[] latencies = sendGets(connection.getTable(name), dataset, rate, measuredCount);
      double seconds = (System.nanoTime() - start) / NANOSECONDS_PER_SECOND;
      Arrays.sort(latencies);
      System.out.printf(
          "Java client: %.0f gets/s, p50 %.2f ms, p99 %.2f ms%n",
          measuredCount / seconds,
          latencies[measuredCount / 2] / 1e6,
          latencies[(int) (measuredCount * 0.99)] / 1e6);
    }
  }

  /** Returns each get's nanoseconds from its scheduled time to its reply. */
  private static long[] sendGets(AsyncTable<?> table, Dataset dataset, double rate, int count)
      throws InterruptedException {
    long[] latencies = new long[count];
    CountDownLatch pending = new CountDownLatch(count);
    AtomicInteger failedCount = new AtomicInteger();
    SplittableRandom random = new SplittableRandom();
    long nextTime = System.nanoTime();
    for (int index = 0; index < count; index++) {
      nextTime += (long) (random.nextExponential() / rate * NANOSECONDS_PER_SECOND);
      final long scheduledTime = nextTime;
      final int latencyIndex = index;
      while (System.nanoTime() < scheduledTime) {
        LockSupport.parkNanos(scheduledTime - System.nanoTime());
      }
      table
          .get(new Get(dataset.sampleKey(random)).addFamily(TableAdmin.FAMILY))
          .whenComplete(
              (result, error) -> {
                latencies[latencyIndex] = System.nanoTime() - scheduledTime;
                if (error != null || result.size() != dataset.columnCount()) {
                  failedCount.incrementAndGet();
                }
                pending.countDown();
              });
    }
    pending.await();
    if (failedCount.get() > 0) {
      System.out.printf("Java client: %d gets failed or lacked cells%n", failedCount.get());
      System.exit(1);
    }
    return latencies;
  }
}
