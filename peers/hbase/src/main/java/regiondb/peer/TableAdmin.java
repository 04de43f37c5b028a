package regiondb.peer;

import java.io.IOException;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HRegionLocation;
import org.apache.hadoop.hbase.RegionMetrics;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.CompactionState;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.RegionLocator;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.io.compress.Compression;
import org.apache.hadoop.hbase.io.encoding.DataBlockEncoding;
import org.apache.hadoop.hbase.regionserver.BloomType;
import org.apache.hadoop.hbase.util.Bytes;

/** The operations on the benchmark table. Each returns when it is done. */
final class TableAdmin {
  /** Keys are in base64; the port identifies the RegionServer. */
  record Region(String startKey, String endKey, int port, int fileCount) {}

  static final byte[] FAMILY = Bytes.toBytes("m");
  private static final long POLL_INTERVAL_MILLISECONDS = 100;

  private final Admin admin;
  private final RegionLocator locator;
  private final TableName name;

  TableAdmin(Connection connection, TableName name) throws IOException {
    this.admin = connection.getAdmin();
    this.locator = connection.getRegionLocator(name);
    this.name = name;
  }

  void createTable(byte[][] splitKeys) throws IOException {
    Configuration settings = admin.getConfiguration();
    ColumnFamilyDescriptor family =
        ColumnFamilyDescriptorBuilder.newBuilder(FAMILY)
            .setBloomFilterType(BloomType.ROW)
            .setBlocksize(Integer.parseInt(settings.get("bench.table.block.bytes")))
            .setDataBlockEncoding(DataBlockEncoding.valueOf(settings.get("bench.table.encoding")))
            .setCompressionType(
                Compression.Algorithm.valueOf(settings.get("bench.table.compression")))
            .build();
    admin.createTable(
        TableDescriptorBuilder.newBuilder(name).setColumnFamily(family).build(), splitKeys);
  }

  List<Region> listRegions() throws IOException {
    Map<String, Integer> fileCounts = new HashMap<>();
    for (ServerName server : admin.getRegionServers()) {
      for (RegionMetrics metrics : admin.getRegionMetrics(server, name)) {
        fileCounts.put(metrics.getNameAsString(), metrics.getStoreFileCount());
      }
    }
    Base64.Encoder base64 = Base64.getEncoder();
    return locator.getAllRegionLocations().stream()
        .filter(location -> location.getServerName() != null)
        .map(
            location ->
                new Region(
                    base64.encodeToString(location.getRegion().getStartKey()),
                    base64.encodeToString(location.getRegion().getEndKey()),
                    location.getPort(),
                    fileCounts.getOrDefault(location.getRegion().getRegionNameAsString(), 0)))
        .toList();
  }

  void flushTable() throws IOException {
    admin.flush(name);
  }

  void flushRegion(byte[] key) throws IOException {
    admin.flushRegion(findRegion(key).getRegionName());
  }

  /** Flushes the region, and merges all its files. */
  void compactRegion(byte[] key) throws IOException, InterruptedException {
    byte[] regionName = findRegion(key).getRegionName();
    admin.flushRegion(regionName);
    admin.majorCompactRegion(regionName);
    do {
      Thread.sleep(POLL_INTERVAL_MILLISECONDS);
    } while (admin.getCompactionStateForRegion(regionName) != CompactionState.NONE);
  }

  void moveRegion(byte[] key) throws IOException {
    admin.move(findRegion(key).getEncodedNameAsBytes());
  }

  void splitRegion(byte[] key) throws IOException, InterruptedException, ExecutionException {
    admin.splitRegionAsync(findRegion(key).getRegionName(), key).get();
  }

  void mergeRegion(byte[] key) throws IOException, InterruptedException, ExecutionException {
    RegionInfo first = findRegion(key);
    byte[][] regionNames = {first.getRegionName(), findRegion(first.getEndKey()).getRegionName()};
    admin.mergeRegionsAsync(regionNames, false).get();
  }

  private RegionInfo findRegion(byte[] key) throws IOException {
    HRegionLocation location = locator.getRegionLocation(key, true);
    return location.getRegion();
  }
}
