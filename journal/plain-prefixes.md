# Prefixes below a directory that cannot be read

A table's directory holds removed and uncommitted files, and only its metadata tells them apart. Credentials for one prefix hide that metadata.

| Option | Outcome |
|---|---|
| Refuse only `name=value` prefixes | Built first. It read Delta's random prefixes, and an Iceberg `data` directory whose writer names files differently from Iceberg's library |
| Take a glob as the statement that the files are plain | Built first. `day=1/*.parquet` is how people name a partition anyway, and it matches removed files |
| Refuse after any denied request | Not built. Every ancestor is probed for Hudi, so every deployment with limited credentials would stop, although Hudi's file names identify its tables |
| Refuse if a denied ancestor could keep data files at the prefix's path | Chosen |

The declaration is the variable `STAGEWRITE_PLAIN_PREFIXES`, not an option of a job. The denial comes from the planning process's credentials, so the declaration
is set beside them, once, and it covers the command line, HTTP, Python and Airflow alike.
