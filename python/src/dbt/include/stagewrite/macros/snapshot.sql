{# The changes are a subquery of the MERGE, so it commits only on the version from which they were computed. #}
{% materialization snapshot, adapter="stagewrite" %}
  {% set existing = load_cached_relation(this) %}
  {% if existing is not none and not existing.is_table %}
    {% do exceptions.relation_wrong_type(existing, "table") %}
  {% endif %}
  {% set relation = stagewrite_prepare_relation("table") %}
  {% set strategy = strategy_dispatch(config.get("strategy"))(model, "snapshotted_data", "source_data", model["config"], existing is not none) %}

  {% if existing is none %}
    {% set query = build_snapshot_table(strategy, sql) %}
    {% do check_time_data_types(query) %}
    {% do stagewrite_build_table(relation, query) %}
  {% else %}
    {% set names = config.get("snapshot_table_column_names") or get_snapshot_table_column_names() %}
    {% do adapter.assert_valid_snapshot_target_given_strategy(relation, names, strategy) %}
    {% set query = snapshot_staging_table(strategy, sql, relation) %}
    {% do check_time_data_types(query) %}
    {# The time of a hard delete makes dbt's own columns TIMESTAMP, also if updated_at is a DATE. #}
    {% set time_columns = [names.dbt_updated_at, names.dbt_valid_from, names.dbt_valid_to] | join(", ") %}
    {% do adapter.check_column_types(relation | string, "SELECT * EXCLUDE (" ~ time_columns ~ ") FROM (" ~ query ~ "\n)") %}
    {% set columns = [] %}
    {% for column in adapter.get_column_schema_from_query(query) if not modules.re.fullmatch("dbt_change_type|dbt_unique_key(_[0-9]+)?", column.name) %}
      {% do columns.append(column) %}
    {% endfor %}
    {% do stagewrite_add_columns(relation, columns) %}
    {% do stagewrite_change_rows(snapshot_merge_sql(relation, "(" ~ query ~ "\n)", stagewrite_quote_columns(columns))) %}
  {% endif %}
  {{ return(stagewrite_finish_relation(relation)) }}
{% endmaterialization %}
