{% materialization incremental, adapter="stagewrite" %}
  {% set strategy = config.get("incremental_strategy") or ("merge" if config.get("unique_key") else "append") %}
  {% set keys = stagewrite_to_list(config.get("unique_key") or []) %}
  {% if strategy not in ["append", "merge", "delete+insert", "refresh"] or (strategy in ["merge", "delete+insert"] and not keys) %}
    {% do exceptions.raise_compiler_error("incremental_strategy=" ~ strategy ~ " is invalid: expected append, refresh, or merge or delete+insert with a unique_key") %}
  {% endif %}
  {% set relation = stagewrite_prepare_relation("table") %}

  {% if strategy == "refresh" and not should_full_refresh() %}
    {% set script = create_table_as(false, relation, sql) %}
    {% do write(script) %}
    {% do store_result("main", response=adapter.refresh_table(script)) %}
  {% elif strategy == "append" and config.get("job_id") %}
    {% set write_job = stagewrite_append_job if is_incremental() else stagewrite_build_job_table %}
    {% do write_job(relation, sql, config.get("job_id") | string) %}
  {% elif not is_incremental() %}
    {% call statement("main") %}{{ create_table_as(false, relation, sql) }}{% endcall %}
  {% else %}
    {% do adapter.check_column_types(relation | string, sql) %}
    {% set columns = stagewrite_match_columns(relation, sql) %}
    {% set script %}
      {% if strategy == "append" %}
        INSERT INTO {{ relation }} BY NAME SELECT {{ columns | join(", ") }} FROM ({{ sql }}
        )
      {% elif strategy == "merge" %}
        {{ stagewrite_format_merge(relation, sql, keys, columns) }}
      {% else %}
        {{ stagewrite_format_replacement(relation, sql, keys, columns) }}
      {% endif %}
    {% endset %}
    {% if strategy == "append" and not adapter.reads_own_table(script) %}
      {% do exceptions.raise_compiler_error("An append to " ~ relation ~ " that does not read {{ this }} needs a job_id that names its data, or a retry would double its rows") %}
    {% endif %}
    {% call statement("main") %}{{ script }}{% endcall %}
  {% endif %}
  {{ return(stagewrite_finish_relation(relation)) }}
{% endmaterialization %}

{# Applies on_schema_change, and returns the quoted names of the model's columns that the table then has. #}
{% macro stagewrite_match_columns(relation, sql) %}
  {% set policy = incremental_validate_on_schema_change(config.get("on_schema_change"), default="ignore") %}
  {% set model_columns = adapter.get_column_schema_from_query(sql) %}
  {% set table_columns = adapter.get_columns_in_relation(relation) %}
  {% set table_names = table_columns | map(attribute="name") | map("lower") | list %}
  {% set model_names = model_columns | map(attribute="name") | map("lower") | list %}
  {% if policy == "fail" and table_names | sort != model_names | sort %}
    {% do exceptions.raise_compiler_error("on_schema_change=fail, and the model has the columns " ~ model_names ~ " in place of " ~ table_names) %}
  {% endif %}
  {% set columns = [] %}
  {% for column in model_columns if column.name | lower in table_names or policy != "ignore" %}
    {% if column.name | lower not in table_names %}
      {% do run_query("ALTER TABLE " ~ relation ~ " ADD COLUMN " ~ adapter.quote(column.name) ~ " " ~ column.dtype) %}
    {% endif %}
    {% do columns.append(adapter.quote(column.name)) %}
  {% endfor %}
  {% for column in table_columns if column.name | lower not in model_names %}
    {% if policy == "ignore" %}
      {% do exceptions.raise_compiler_error("The model lacks the column " ~ column.name ~ " of " ~ relation ~ "; set on_schema_change") %}
    {% elif policy == "sync_all_columns" %}
      {% do run_query("ALTER TABLE " ~ relation ~ " DROP COLUMN " ~ adapter.quote(column.name)) %}
    {% endif %}
  {% endfor %}
  {{ return(columns) }}
{% endmacro %}

{% macro stagewrite_format_condition(keys) %}
  {% for key in keys %}DBT_INTERNAL_DEST.{{ key }} = DBT_INTERNAL_SOURCE.{{ key }}{{ " AND " if not loop.last }}{% endfor %}
  {% for predicate in config.get("incremental_predicates") or [] %} AND ({{ predicate }}){% endfor %}
{% endmacro %}

{% macro stagewrite_format_insert(columns) %}
  INSERT ({{ columns | join(", ") }}) VALUES (DBT_INTERNAL_SOURCE.{{ columns | join(", DBT_INTERNAL_SOURCE.") }})
{% endmacro %}

{% macro stagewrite_format_merge(relation, sql, keys, columns) %}
  {% set excluded = stagewrite_to_list(config.get("merge_exclude_columns") or []) | map("lower") | list %}
  MERGE INTO {{ relation }} AS DBT_INTERNAL_DEST
  USING ({{ sql }}
  ) AS DBT_INTERNAL_SOURCE ON {{ stagewrite_format_condition(keys) }}
  WHEN MATCHED THEN UPDATE SET
    {% for column in stagewrite_to_list(config.get("merge_update_columns") or columns) if column | lower | trim('"') not in excluded %}
      {{ column }} = DBT_INTERNAL_SOURCE.{{ column }}{{ "," if not loop.last }}
    {% endfor %}
  WHEN NOT MATCHED THEN {{ stagewrite_format_insert(columns) }}
{% endmacro %}

{# Deletes and inserts in one version: each key is a source row that deletes, and each new row one that never matches. #}
{% macro stagewrite_format_replacement(relation, sql, keys, columns) %}
  WITH dbt_new_rows AS MATERIALIZED ({{ sql }}
  )
  MERGE INTO {{ relation }} AS DBT_INTERNAL_DEST
  USING (
    SELECT *, false AS dbt_deletes FROM dbt_new_rows
    UNION ALL BY NAME
    SELECT DISTINCT {{ keys | join(", ") }}, true AS dbt_deletes FROM dbt_new_rows
  ) AS DBT_INTERNAL_SOURCE
  {# The right side is always true. It makes the flag a join key; a plain condition would be tested for each pair of an old and a new row with one key. #}
  ON DBT_INTERNAL_SOURCE.dbt_deletes = (DBT_INTERNAL_DEST.{{ keys[0] }} IS NULL OR DBT_INTERNAL_DEST.{{ keys[0] }} IS NOT NULL)
    AND {{ stagewrite_format_condition(keys) }}
  WHEN MATCHED THEN DELETE
  WHEN NOT MATCHED AND NOT DBT_INTERNAL_SOURCE.dbt_deletes THEN {{ stagewrite_format_insert(columns) }}
{% endmacro %}
