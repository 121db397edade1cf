{% materialization incremental, adapter="stagewrite" %}
  {% set strategy = config.get("incremental_strategy") or ("merge" if config.get("unique_key") else "append") %}
  {% set keys = stagewrite_to_list(config.get("unique_key") or []) %}
  {% do stagewrite_check_strategy(strategy, keys) %}
  {% set relation = stagewrite_prepare_relation("table") %}

  {% if strategy == "refresh" and is_incremental() %}
    {% do stagewrite_change_rows(create_table_as(false, relation, sql), is_refresh=true) %}
  {% elif strategy == "append" and config.get("job_id") %}
    {% set write_job = stagewrite_append_job if is_incremental() else stagewrite_build_job_table %}
    {% do write_job(relation, sql, config.get("job_id") | string) %}
  {% elif not is_incremental() %}
    {% do stagewrite_build_table(relation, sql, is_refresh=strategy == "refresh" and not should_full_refresh()) %}
  {% else %}
    {% if strategy == "append" and not adapter.reads_own_table(relation | string, sql) %}
      {% do exceptions.raise_compiler_error("An append to " ~ relation ~ " that does not read {{ this }} needs a job_id that names its data, or a retry would double its rows") %}
    {% endif %}
    {% set columns = stagewrite_match_columns(relation, sql) %}
    {% set names = stagewrite_quote_columns(columns) %}
    {% set script %}
      {% if strategy == "append" %}
        INSERT INTO {{ relation }} BY NAME SELECT {{ names | join(", ") }} FROM ({{ sql }}
        )
      {% elif strategy == "merge" %}
        {{ stagewrite_format_merge(relation, sql, keys, names) }}
      {% else %}
        {{ stagewrite_format_replacement(relation, sql, keys, names) }}
      {% endif %}
    {% endset %}
    {% do stagewrite_change_rows(script) %}
    {% do stagewrite_drop_columns(relation, columns) %}
  {% endif %}
  {{ return(stagewrite_finish_relation(relation)) }}
{% endmaterialization %}

{% macro stagewrite_check_strategy(strategy, keys) %}
  {% if strategy not in ["append", "merge", "delete+insert", "refresh"] or (strategy in ["merge", "delete+insert"] and not keys) %}
    {% do exceptions.raise_compiler_error("incremental_strategy=" ~ strategy ~ " is invalid: expected append, refresh, or merge or delete+insert with a unique_key") %}
  {% endif %}
  {% if config.get("merge_update_columns") and config.get("merge_exclude_columns") %}
    {% do exceptions.raise_compiler_error("Set only one of merge_update_columns and merge_exclude_columns") %}
  {% endif %}
  {% if config.get("job_id") and strategy != "append" %}
    {% do exceptions.raise_compiler_error("job_id needs incremental_strategy=append, but it is " ~ strategy) %}
  {% endif %}
  {% if config.get("job_id") and invocation_args_dict.get("sample") %}
    {% do exceptions.raise_compiler_error("--sample would publish a part of the data of job_id=" ~ config.get("job_id") ~ "; exclude this model") %}
  {% endif %}
  {% if strategy == "refresh" and stagewrite_get_schema_policy() in ["fail", "append_new_columns"] %}
    {% do exceptions.raise_compiler_error("incremental_strategy=refresh always takes the model's columns; remove on_schema_change") %}
  {% endif %}
{% endmacro %}

{% macro stagewrite_format_predicates() %}
  {% for predicate in stagewrite_to_list(config.get("predicates") or config.get("incremental_predicates") or []) %} AND ({{ predicate }}){% endfor %}
{% endmacro %}

{% macro stagewrite_format_merge(relation, sql, keys, columns) %}
  {% set excluded = stagewrite_to_list(config.get("merge_exclude_columns") or []) | map("lower") | list %}
  MERGE INTO {{ relation }} AS DBT_INTERNAL_DEST
  USING ({{ sql }}
  ) AS DBT_INTERNAL_SOURCE ON
    {% for key in keys %}{{ equals("DBT_INTERNAL_DEST." ~ key, "DBT_INTERNAL_SOURCE." ~ key) }}{{ " AND " if not loop.last }}{% endfor %}
    {{ stagewrite_format_predicates() }}
  WHEN MATCHED THEN UPDATE SET
    {% for column in stagewrite_to_list(config.get("merge_update_columns") or columns) if column | lower | trim('"') not in excluded %}
      {{ column }} = DBT_INTERNAL_SOURCE.{{ column }}{{ "," if not loop.last }}
    {% endfor %}
  WHEN NOT MATCHED THEN INSERT ({{ columns | join(", ") }}) VALUES (DBT_INTERNAL_SOURCE.{{ columns | join(", DBT_INTERNAL_SOURCE.") }})
{% endmacro %}

{#
  Deletes and inserts in one version: each key is a source row that deletes, and each new row one that never matches.
  The source's columns are renamed, so a name in a key or a predicate is the table's, as in dbt's own DELETE.
#}
{% macro stagewrite_format_replacement(relation, sql, keys, columns) %}
  {% set key_items %}{% for key in keys %}({{ key }}) AS dbt_key_{{ loop.index }}, {% endfor %}{% endset %}
  WITH dbt_new_rows AS MATERIALIZED ({{ sql }}
  )
  MERGE INTO {{ relation }} AS DBT_INTERNAL_DEST
  USING (
    SELECT {% for column in columns %}{{ column }} AS dbt_value_{{ loop.index }}, {% endfor %}{{ key_items }} false AS dbt_deletes FROM dbt_new_rows
    UNION ALL BY NAME
    SELECT DISTINCT {{ key_items }} true AS dbt_deletes FROM dbt_new_rows
  ) AS DBT_INTERNAL_SOURCE
  {# The right side is always true. It makes the flag a join key; a plain condition would be tested for each pair of an old and a new row with one key. #}
  ON dbt_deletes = (({{ keys[0] }}) IS NULL OR ({{ keys[0] }}) IS NOT NULL)
    {% for key in keys %} AND {{ equals(key, "dbt_key_" ~ loop.index) }}{% endfor %}
    {{ stagewrite_format_predicates() }}
  WHEN MATCHED THEN DELETE
  WHEN NOT MATCHED AND NOT dbt_deletes THEN INSERT ({{ columns | join(", ") }})
    VALUES ({% for column in columns %}dbt_value_{{ loop.index }}{{ ", " if not loop.last }}{% endfor %})
{% endmacro %}
