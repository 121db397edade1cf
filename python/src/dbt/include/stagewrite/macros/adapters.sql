{% macro stagewrite__current_timestamp() %}now(){% endmacro %}

{% macro stagewrite__snapshot_get_time() %}now()::TIMESTAMP{% endmacro %}

{% macro stagewrite__snapshot_string_as_time(timestamp) %}'{{ timestamp }}'::TIMESTAMP{% endmacro %}

{% macro stagewrite__get_columns_in_relation(relation) %}
  {{ return(adapter.get_columns_in_relation(relation)) }}
{% endmacro %}

{# stagewrite_prepare_relation has run the sql_header. #}
{% macro stagewrite__get_empty_subquery_sql(select_sql, select_sql_header=none) %}
  {{ default__get_empty_subquery_sql(select_sql) }}
{% endmacro %}

{% macro stagewrite__drop_table(relation) %}DROP TABLE IF EXISTS {{ relation }}{% endmacro %}

{% macro stagewrite__drop_view(relation) %}DROP VIEW IF EXISTS {{ relation }}{% endmacro %}

{% macro stagewrite__apply_grants(relation, grant_config, should_revoke) %}
  {% if grant_config %}
    {% do exceptions.raise_compiler_error("Stagewrite has no grants; remove them from " ~ relation) %}
  {% endif %}
{% endmacro %}

{% macro stagewrite_quote_literal(value) -%}
  {% if value is none %}NULL{% else %}'{{ value | string | replace("'", "''") }}'{% endif %}
{%- endmacro %}

{% macro stagewrite_to_list(value) %}
  {{ return([value] if value is string else value) }}
{% endmacro %}

{# A temporary table is an ordinary one, which its materialization drops. #}
{% macro stagewrite__create_table_as(temporary, relation, compiled_code, language="sql") %}
  {# A listing can omit a new table, so one that accumulates rows is replaced only on request. #}
  {% set accumulates = model.resource_type == "snapshot"
    or (config.get("materialized") == "incremental" and config.get("incremental_strategy") != "refresh" and not should_full_refresh()) %}
  CREATE {{ "OR REPLACE" if temporary or not accumulates }} TABLE {{ relation }} {{ "" if temporary else stagewrite_format_clauses(stagewrite_get_reset_properties(relation)) }} AS
  {{ compiled_code if temporary else stagewrite_order_columns(compiled_code) }}
{% endmacro %}

{% macro stagewrite_format_clauses(own_properties={}) %}
  {% set properties = dict(config.get("properties") or {}, **own_properties) %}
  {% for key, clause in [("partition_by", "PARTITIONED BY"), ("sort_by", "SORTED BY")] if config.get(key) is not none %}
    {{ clause }} ({{ stagewrite_to_list(config.get(key)) | join(", ") }})
  {% endfor %}
  {% if properties %}
    WITH (
      {% for key, value in properties.items() %}
        {{ stagewrite_quote_literal(key) }} = {{ stagewrite_quote_literal(value | lower if value is boolean else value) }}{{ "," if not loop.last }}
      {% endfor %}
    )
  {% endif %}
{% endmacro %}

{# Each comment is a version, so an unchanged one is not written. #}
{% macro stagewrite__alter_relation_comment(relation, comment) %}
  {% if relation.is_view %}{% do exceptions.warn("persist_docs stores nothing for " ~ relation ~ ", because a view has no comments") %}{% endif %}
  {% set clause = "'comment' = " ~ stagewrite_quote_literal(comment) %}
  {% if relation.is_table and clause not in run_query("SHOW CREATE TABLE " ~ relation)[0][0] %}
    COMMENT ON TABLE {{ relation }} IS {{ stagewrite_quote_literal(comment) }}
  {% else %}
    SELECT 1
  {% endif %}
{% endmacro %}

{% macro stagewrite__alter_column_comment(relation, columns) %}
  {% for row in run_query("DESCRIBE " ~ relation) if relation.is_table %}
    {% for name, column in columns.items() if name | lower == row["column_name"] | lower and column.description != (row["extra"] or "") %}
      COMMENT ON COLUMN {{ relation }}.{{ adapter.quote(name) }} IS {{ stagewrite_quote_literal(column.description) }};
    {% endfor %}
  {% endfor %}
  SELECT 1
{% endmacro %}
