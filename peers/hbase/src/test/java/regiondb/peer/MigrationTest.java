package regiondb.peer;

import static org.apache.hadoop.hbase.util.Bytes.toBytes;
import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.junit.Rule;
import org.junit.Test;
import org.junit.rules.TemporaryFolder;

/** Tests the parts of the migration that need no cluster. */
public final class MigrationTest {
  private static final byte[] FAMILY = toBytes("m");
  private static final int MAX_MUTATION_BYTES = 32 << 20;
  private static final int MAX_MUTATION_CELL_COUNT = 100_000;

  @Rule public final TemporaryFolder rootDirectory = new TemporaryFolder();

  @Test
  public void listsLogsInSubdirectoriesOfTheArchive() throws IOException {
    Set<String> expected = new TreeSet<>();
    for (String name : List.of("WALs/host,1,2/open", "oldWALs/flat", "oldWALs/host,1,2/nested")) {
      Path path = rootDirectory.getRoot().toPath().resolve(name);
      Files.createDirectories(path.getParent());
      Files.writeString(path, "PWAL");
      expected.add("file:" + path);
    }
    Configuration settings = new Configuration();
    settings.set("hbase.rootdir", rootDirectory.getRoot().toURI().toString());
    assertEquals(expected, new TreeSet<>(CatchUp.listLogs(settings, Instant.EPOCH)));
  }

  @Test
  public void dividesRowAboveTheByteLimit() throws IOException {
    assertPutsFitLimits(35_040, 1000);
  }

  @Test
  public void dividesRowAboveTheCellLimit() throws IOException {
    assertPutsFitLimits(MAX_MUTATION_CELL_COUNT + 1, 1);
  }

  @Test
  public void refusesTargetWithLowerLimits() {
    TableDescriptor source = buildTable(FAMILY, 3, 1, 100);
    InitialCopy.checkFamilies(source, source);
    InitialCopy.checkFamilies(source, buildTable(FAMILY, 4, 0, HConstants.FOREVER));
    for (TableDescriptor target :
        List.of(
            buildTable(toBytes("other"), 3, 1, 100),
            buildTable(FAMILY, 2, 1, 100),
            buildTable(FAMILY, 3, 0, 200),
            buildTable(FAMILY, 3, 1, 99))) {
      assertThrows(IllegalArgumentException.class, () -> InitialCopy.checkFamilies(source, target));
    }
  }

  @Test
  public void refusesSourceThatSkipsTheLog() {
    TableDescriptor source = buildTable(FAMILY, 1, 0, 100);
    CatchUp.checkDurability(source);
    TableDescriptor unlogged =
        TableDescriptorBuilder.newBuilder(source).setDurability(Durability.SKIP_WAL).build();
    assertThrows(IllegalArgumentException.class, () -> CatchUp.checkDurability(unlogged));
  }

  private static TableDescriptor buildTable(
      byte[] family, int maxVersions, int minVersions, int ttlSeconds) {
    return TableDescriptorBuilder.newBuilder(TableName.valueOf("readings"))
        .setColumnFamily(
            ColumnFamilyDescriptorBuilder.newBuilder(family)
                .setMaxVersions(maxVersions)
                .setMinVersions(minVersions)
                .setTimeToLive(ttlSeconds)
                .build())
        .build();
  }

  private static void assertPutsFitLimits(int cellCount, int valueBytes) throws IOException {
    List<Cell> cells = new ArrayList<>();
    for (int index = 0; index < cellCount; index++) {
      cells.add(new KeyValue(toBytes("row"), FAMILY, toBytes(index), 1, new byte[valueBytes]));
    }
    List<Cell> copiedCells = new ArrayList<>();
    for (Put put : CatchUp.divideRow(Result.create(cells))) {
      List<Cell> putCells = put.getFamilyCellMap().get(FAMILY);
      long putBytes = putCells.stream().mapToLong(Cell::getSerializedSize).sum();
      assertTrue("putBytes=" + putBytes, putBytes <= MAX_MUTATION_BYTES);
      assertTrue("put.size()=" + put.size(), put.size() <= MAX_MUTATION_CELL_COUNT);
      copiedCells.addAll(putCells);
    }
    assertTrue("the puts do not have each cell once, in order", cells.equals(copiedCells));
  }
}
