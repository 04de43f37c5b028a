import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.Instant;

/** Prints what PostgreSQL's JDBC driver reads from the server that PGHOST names. */
public final class JdbcClient {
  private static void printRows(String title, ResultSet rows) throws SQLException {
    System.out.println(title);
    while (rows.next()) {
      for (int index = 1; index <= rows.getMetaData().getColumnCount(); index++) {
        System.out.print(rows.getString(index) + "|");
      }
      System.out.println();
    }
  }

  private static void printMetadata(DatabaseMetaData metadata) throws SQLException {
    System.out.println(metadata.getDatabaseMajorVersion());
    System.out.println(metadata.getMaxColumnNameLength());
    System.out.println(metadata.getDefaultTransactionIsolation());
    printRows("schemas", metadata.getSchemas());
    System.out.println(metadata.getCatalogs().next());
    printRows("tables", metadata.getTables(null, null, "%", new String[] {"TABLE", "VIEW"}));
    printRows("columns", metadata.getColumns(null, "public", "readings", "%"));
    printRows("columns", metadata.getColumns(null, null, "Meter-Sites", null));
    printRows("primary key", metadata.getPrimaryKeys(null, "public", "readings"));
    // The other columns are statistics.
    ResultSet indexes = metadata.getIndexInfo(null, "public", "readings", false, true);
    while (indexes.next()) {
      for (int index = 1; index <= indexes.findColumn("ASC_OR_DESC"); index++) {
        System.out.println(indexes.getString(index));
      }
    }
    printRows("imported keys", metadata.getImportedKeys(null, "public", "readings"));
    printRows("exported keys", metadata.getExportedKeys(null, "public", "readings"));
    printRows("procedures", metadata.getProcedures(null, "public", "%"));
    System.out.println(metadata.getTypeInfo().next());
    System.out.println(metadata.getSQLKeywords() != null);
  }

  /** Takes no arguments. */
  public static void main(String[] arguments) throws ReflectiveOperationException, SQLException {
    String url = "jdbc:postgresql://" + System.getenv("PGHOST") + ":" + System.getenv("PGPORT");
    try (Connection connection =
        DriverManager.getConnection(
            url + "/" + System.getenv("PGDATABASE"), System.getenv("PGUSER"), null)) {
      System.out.println(connection.isValid(10) + " " + connection.getSchema());
      System.out.println(connection.getTransactionIsolation());
      printMetadata(connection.getMetaData());
      connection.setAutoCommit(false);
      connection.setReadOnly(true);
      PreparedStatement statement =
          connection.prepareStatement(
              "SELECT * FROM readings WHERE meter_id = ? AND time >= ? AND kwh > ? ORDER BY 2");
      statement.setFetchSize(3);
      // The driver changes to binary results after five executions.
      for (int meter = 0; meter < 8; meter++) {
        statement.setLong(1, meter);
        statement.setTimestamp(2, Timestamp.from(Instant.parse("2027-01-15T08:15:00Z")));
        if (meter == 1) {
          statement.setFloat(3, 0.1f);
        } else {
          statement.setBigDecimal(3, new BigDecimal("0.1"));
        }
        printRows("readings", statement.executeQuery());
      }
      statement =
          connection.prepareStatement(
              "SELECT count(*), min(time - ?::interval) FROM readings WHERE time::time >= ?");
      // The driver is on the class path only at run time.
      Class<?> intervalClass = Class.forName("org.postgresql.util.PGInterval");
      statement.setObject(
          1, intervalClass.getConstructor(String.class).newInstance("1 mon -2 days 03:04:05.5"));
      statement.setTime(2, Time.valueOf("08:30:00"));
      printRows("time and interval", statement.executeQuery());
      connection.commit();
      ResultSet sites =
          connection.createStatement().executeQuery("SELECT * FROM \"Meter-Sites\" ORDER BY 1");
      ResultSetMetaData columns = sites.getMetaData();
      for (int index = 1; index <= columns.getColumnCount(); index++) {
        System.out.println(columns.getColumnTypeName(index) + " " + columns.getColumnType(index));
      }
      printRows("sites", sites);
    }
  }
}
