package catalog

import (
	"maps"
	"slices"

	"github.com/kobalt-grid/regiondb/internal/frontend/sql"
	"github.com/kobalt-grid/regiondb/internal/frontend/sql/value"
)

// listForTables returns the rows of a relation, given those for one table.
func listForTables(listRows func(c *value.Context, t table, emit func(Row))) func(*value.Context, func(Row)) {
	return func(c *value.Context, emit func(Row)) {
		for _, t := range loadTables(c) {
			listRows(c, t, emit)
		}
	}
}

func getCollation(t *value.Type) int {
	if t.Category == value.StringCategory {
		return defaultCollationOID
	}
	return 0
}

func getOID(t *value.Type) uint32 {
	if t == nil {
		return 0
	}
	return t.OID
}

func init() {
	defineSystemRelations()
	defineTableRelations()
	defineInformationSchema()
	for name, groups := range map[string]string{
		"pg_attrdef":               "oid: oid adrelid; int2: adnum; text: adbin",
		"pg_collation":             "oid: oid collnamespace; name: collname",
		"pg_description":           "oid: objoid classoid; int4: objsubid; text: description",
		"pg_enum":                  "oid: oid enumtypid; float8: enumsortorder; name: enumlabel",
		"pg_extension":             "oid: oid extnamespace; name: extname; text: extversion",
		"pg_inherits":              "oid: inhrelid inhparent; int4: inhseqno; bool: inhdetachpending",
		"pg_matviews":              "name: schemaname matviewname matviewowner; text: definition",
		"pg_opclass":               "oid: oid opcmethod; name: opcname; bool: opcdefault",
		"pg_policy":                "oid: oid polrelid; name: polname; char: polcmd; bool: polpermissive; _oid: polroles; text: polqual polwithcheck",
		"pg_proc":                  "oid: oid pronamespace proowner prorettype; name: proname; char: prokind; bool: proretset; _oid: proargtypes proallargtypes; _text: proargnames; _char: proargmodes",
		"pg_publication":           "oid: oid; name: pubname; bool: puballtables",
		"pg_publication_namespace": "oid: oid pnpubid pnnspid",
		"pg_publication_rel":       "oid: oid prpubid prrelid; text: prqual; int2vector: prattrs",
		"pg_range":                 "oid: rngtypid rngsubtype rngmultitypid",
		"pg_rewrite":               "oid: oid ev_class; name: rulename",
		"pg_roles":                 "oid: oid; name: rolname",
		"pg_sequence":              "oid: seqrelid seqtypid; int8: seqstart seqincrement seqmax seqmin seqcache; bool: seqcycle",
		"pg_statistic_ext":         "oid: oid stxrelid stxnamespace; name: stxname; int4: stxstattarget; _char: stxkind",
		"pg_tablespace":            "oid: oid; name: spcname",
		"pg_views":                 "name: schemaname viewname viewowner; text: definition",
		"information_schema.views": "name: table_catalog table_schema table_name; varchar: view_definition",
	} {
		DefineRelation(name, groups, nil)
	}
}

func defineSystemRelations() {
	DefineRelation("pg_namespace", "oid: oid; name: nspname; oid=10: nspowner; _text: nspacl", func(_ *value.Context, emit func(Row)) {
		for _, namespace := range namespaces {
			emit(Row{"oid": namespace.oid, "nspname": namespace.name})
		}
	})
	DefineRelation("pg_am", "oid: oid; name: amname; char: amtype", func(_ *value.Context, emit func(Row)) {
		emit(Row{"oid": heapOID, "amname": "heap", "amtype": "t"})
		emit(Row{"oid": btreeOID, "amname": "btree", "amtype": "i"})
	})
	DefineRelation("pg_database", `oid: oid; name: datname; oid=10: datdba; int4=6: encoding; char=c: datlocprovider; bool=f: datistemplate; bool=t: datallowconn;
		int4=-1: datconnlimit; text=C: datcollate datctype; text: daticulocale; _text: datacl`, func(c *value.Context, emit func(Row)) {
		emit(Row{"oid": databaseOID, "datname": getCatalog(c).DatabaseName})
	})
	DefineRelation("pg_settings", "text: name setting", func(c *value.Context, emit func(Row)) {
		for _, name := range sql.ListSettingNames() {
			text, _ := c.Session.GetSetting(name)
			emit(Row{"name": name, "setting": text})
		}
	})
	DefineRelation("pg_type", `oid: oid; name: typname; oid=11: typnamespace; oid=10: typowner; int2: typlen; char=b: typtype; char: typcategory; char=,: typdelim;
		oid=0: typrelid typelem typarray typbasetype typcollation; regproc=0: typinput; bool=f: typnotnull; int4=-1: typtypmod; int4=0: typndims; text: typdefault`,
		func(_ *value.Context, emit func(Row)) {
			for _, name := range slices.Sorted(maps.Keys(value.Types)) {
				t := value.Types[name]
				fields := Row{"oid": t.OID, "typname": name, "typlen": t.Size, "typcategory": string(t.Category), "typelem": getOID(t.Element), "typarray": getOID(t.Array), "typcollation": getCollation(t)}
				if t.Array == nil {
					fields["typinput"] = arrayInputOID
				}
				emit(fields)
			}
		})
}

func defineTableRelations() {
	DefineRelation("pg_class", `oid: oid; name: relname; oid=2200: relnamespace; oid=10: relowner; oid=0: reltype reloftype relam reltablespace reltoastrelid;
		int4=0: relpages; float8=-1: reltuples; char=p: relpersistence; char: relkind; int2: relnatts; int2=0: relchecks; char=d: relreplident;
		bool=f: relhasindex relhasrules relhastriggers relhassubclass relrowsecurity relforcerowsecurity relispartition; _text: relacl reloptions; text: relpartbound`,
		listForTables(func(_ *value.Context, t table, emit func(Row)) {
			emit(Row{"oid": t.oid, "relname": t.name, "relkind": "r", "relam": heapOID, "relnatts": len(t.Columns), "relhasindex": true})
			emit(Row{"oid": t.oid + indexOffset, "relname": t.getKeyName(), "relkind": "i", "relam": btreeOID, "relnatts": len(t.KeyParts)})
		}))
	DefineRelation("pg_attribute", `oid: attrelid; name: attname; oid: atttypid attcollation; int2: attlen attnum; int4=-1: atttypmod attstattarget; int4=0: attndims attinhcount;
		char=p: attstorage; char=: attcompression attidentity attgenerated; bool=f: attnotnull atthasdef attisdropped; bool=t: attislocal; _text: attacl attoptions`,
		listForTables(func(_ *value.Context, t table, emit func(Row)) {
			for index, column := range t.Columns {
				columnType := value.ColumnTypes[column.Type]
				emit(Row{
					"attrelid": t.oid, "attname": column.Name, "atttypid": columnType.OID, "attcollation": getCollation(columnType),
					"attlen": columnType.Size, "attnum": index + 1, "attnotnull": column.KeyIndex >= 0,
				})
			}
		}))
	DefineRelation("pg_index", `oid: indexrelid indrelid; int2: indnatts indnkeyatts; bool=t: indisunique indisprimary indimmediate indisvalid indisready indislive;
		bool=f: indnullsnotdistinct indisexclusion indisclustered indisreplident; int2vector: indkey indoption; _oid: indclass; text: indexprs indpred`,
		listForTables(func(_ *value.Context, t table, emit func(Row)) {
			zeros := value.NewArray(slices.Repeat([]value.Value{value.NewInteger(0)}, len(t.KeyParts)))
			emit(Row{
				"indexrelid": t.oid + indexOffset, "indrelid": t.oid, "indnatts": len(t.KeyParts), "indnkeyatts": len(t.KeyParts),
				"indkey": t.listKeyNumbers(), "indoption": zeros, "indclass": zeros,
			})
		}))
	DefineRelation("pg_constraint", `oid: oid; name: conname; oid=2200: connamespace; char=p: contype; bool=f: condeferrable condeferred; bool=t: convalidated conislocal;
		oid=0: conrelid contypid conindid conparentid confrelid; char= : confupdtype confdeltype confmatchtype; _int2: conkey confkey; text: conbin`,
		listForTables(func(_ *value.Context, t table, emit func(Row)) {
			emit(Row{"oid": t.oid + constraintOffset, "conname": t.getKeyName(), "conrelid": t.oid, "conindid": t.oid + indexOffset, "conkey": t.listKeyNumbers()})
		}))
	DefineRelation("pg_tables", "name=public: schemaname; name: tablename; name="+ownerName+": tableowner; name: tablespace; bool=t: hasindexes; bool=f: hasrules hastriggers rowsecurity",
		listForTables(func(_ *value.Context, t table, emit func(Row)) { emit(Row{"tablename": t.name}) }))
}

func defineInformationSchema() {
	DefineRelation("information_schema.schemata", "name: catalog_name schema_name; name="+ownerName+": schema_owner", func(c *value.Context, emit func(Row)) {
		for _, namespace := range namespaces {
			emit(Row{"catalog_name": getCatalog(c).DatabaseName, "schema_name": namespace.name})
		}
	})
	defineForTables := func(name, groups string, listRows func(t table, emit func(Row))) {
		DefineRelation("information_schema."+name, "name: table_catalog; name=public: table_schema; name: table_name;"+groups,
			listForTables(func(c *value.Context, t table, emit func(Row)) {
				listRows(t, func(fields Row) {
					fields["table_catalog"], fields["table_name"] = getCatalog(c).DatabaseName, t.name
					emit(fields)
				})
			}))
	}
	defineForTables("tables", "varchar=BASE TABLE: table_type; varchar=NO: is_insertable_into is_typed", func(_ table, emit func(Row)) { emit(Row{}) })
	defineForTables("columns", `name: column_name; int4: ordinal_position; varchar: column_default is_nullable data_type;
		int4: character_maximum_length numeric_precision numeric_precision_radix numeric_scale datetime_precision;
		name: collation_name domain_name; name=pg_catalog: udt_schema; name: udt_name; varchar=NO: is_identity is_updatable; varchar=NEVER: is_generated`,
		func(t table, emit func(Row)) {
			for index, column := range t.Columns {
				columnType := value.ColumnTypes[column.Type]
				fields := Row{"column_name": column.Name, "ordinal_position": index + 1, "is_nullable": "YES", "data_type": columnType.SQLName, "udt_name": columnType.Name}
				if column.KeyIndex >= 0 {
					fields["is_nullable"] = "NO"
				}
				maps.Copy(fields, precisions[columnType])
				emit(fields)
			}
		})
	const constraintGroups = "name=public: constraint_schema; name: constraint_name;"
	defineForTables("table_constraints", constraintGroups+"varchar=PRIMARY KEY: constraint_type", func(t table, emit func(Row)) { emit(Row{"constraint_name": t.getKeyName()}) })
	defineForTables("key_column_usage", constraintGroups+"name: column_name; int4: ordinal_position", func(t table, emit func(Row)) {
		for index, part := range t.KeyParts {
			emit(Row{"constraint_name": t.getKeyName(), "column_name": t.Columns[part.Column].Name, "ordinal_position": index + 1})
		}
	})
}

var precisions = map[*value.Type]Row{
	value.Int8:        {"numeric_precision": 64, "numeric_precision_radix": 2, "numeric_scale": 0},
	value.Float8:      {"numeric_precision": 53, "numeric_precision_radix": 2},
	value.Numeric:     {"numeric_precision_radix": 10},
	value.Timestamptz: {"datetime_precision": 6},
}
