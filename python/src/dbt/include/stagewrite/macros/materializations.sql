{# Each materialization publishes its rows by one statement, so readers never see a partial table. #}
{% macro stagewrite_prepare_relation(type) %}
  {% do apply_grants(this, config.get("grants"), should_revoke=false) %}
  {% do stagewrite_refuse_unquoted_capitals() %}
  {% if stagewrite_has_contract() %}{% do stagewrite_refuse_constraints() %}{% endif %}
  {% if pre_hooks and config.get("job_id") and is_incremental() %}
    {% do adapter.run_before_append(stagewrite_run_pre_hooks, config.get("job_id") | string, this | string) %}
  {% else %}
    {% do stagewrite_run_pre_hooks() %}
  {% endif %}
  {% if config.get("sql_header") %}{% do run_query(config.get("sql_header")) %}{% endif %}
  {% if stagewrite_has_contract() %}{% do get_assert_columns_equivalent(sql) %}{% endif %}
  {{ return(this.incorporate(type=type)) }}
{% endmacro %}

{% macro stagewrite_run_pre_hooks() %}
  {{ run_hooks(pre_hooks, inside_transaction=false) }}
  {{ run_hooks(pre_hooks, inside_transaction=true) }}
{% endmacro %}

{# Names are always quoted. Lower-casing one would move the model away from the table that its readers have. #}
{% macro stagewrite_refuse_unquoted_capitals() %}
  {% for part, name in [("schema", this.schema), ("identifier", this.identifier)] if not this.quote_policy.get_part(part) and name != name | lower %}
    {% do exceptions.raise_compiler_error("quoting is false for the " ~ part ~ " " ~ name
      ~ ", which has capitals. Set it to true to keep that name, or write the name in lower case") %}
  {% endfor %}
{% endmacro %}

{% macro stagewrite_has_contract() %}
  {{ return(model.resource_type == "model" and config.get("contract").enforced) }}
{% endmacro %}

{% macro stagewrite_refuse_constraints() %}
  {% for owner in [model] + model.columns.values() | list %}
    {% for constraint in owner.constraints if constraint.warn_unsupported and constraint.warn_unenforced %}
      {% do exceptions.raise_compiler_error("The " ~ constraint.type ~ " constraint of " ~ owner.name
        ~ " cannot be enforced. Replace it by a data test, or set warn_unenforced: false to keep it as documentation") %}
    {% endfor %}
  {% endfor %}
{% endmacro %}

{# A contract fixes the order of the columns. #}
{% macro stagewrite_order_columns(sql) %}
  {{ return(get_select_subquery(sql) if stagewrite_has_contract() else sql) }}
{% endmacro %}

{% macro stagewrite_build_table(relation, sql, is_refresh=false) %}
  {% do stagewrite_create_table(relation, sql, create_table_as(false, relation, sql), is_refresh) %}
{% endmacro %}

{# Runs script, which creates relation from sql. #}
{% macro stagewrite_create_table(relation, sql, script, is_refresh=false) %}
  {% set existing = load_cached_relation(relation) %}
  {% do write(script) %}
  {% set response = adapter.replace_view(relation | string, sql, script, is_refresh)
    if existing is not none and existing.is_view else adapter.publish_rows(script, is_refresh) %}
  {% do store_result("main", response=response) %}
  {% do adapter.cache_dropped(relation) %}
  {% do adapter.cache_added(relation) %}
{% endmacro %}

{# With --empty the inputs have no rows, which must not count as their deletion. So script is only planned. #}
{% macro stagewrite_change_rows(script, is_refresh=false) %}
  {% do write(script) %}
  {% do store_result("main", response=adapter.publish_rows("EXPLAIN " ~ script if flags.EMPTY else script, is_refresh)) %}
{% endmacro %}

{% macro stagewrite_finish_relation(relation) %}
  {% do persist_docs(relation, model) %}
  {{ run_hooks(post_hooks, inside_transaction=true) }}
  {{ run_hooks(post_hooks, inside_transaction=false) }}
  {{ return({"relations": [relation]}) }}
{% endmacro %}

{% materialization table, adapter="stagewrite" %}
  {% set relation = stagewrite_prepare_relation("table") %}
  {% do stagewrite_build_table(relation, sql) %}
  {{ return(stagewrite_finish_relation(relation)) }}
{% endmaterialization %}

{% materialization view, adapter="stagewrite" %}
  {% set relation = stagewrite_prepare_relation("view") %}
  {% set existing = load_cached_relation(relation) %}
  {% set script = "CREATE OR REPLACE VIEW " ~ relation ~ " AS " ~ stagewrite_order_columns(sql) %}
  {% if existing is not none and existing.is_table %}
    {# A view cannot have a table's name, so it is tried under another one before the table is dropped. #}
    {% if adapter.reads_own_table(relation | string, sql) %}
      {% do exceptions.raise_compiler_error("The view " ~ relation ~ " reads the table that it would replace") %}
    {% endif %}
    {% set trial = make_temp_relation(relation) %}
    {% do run_query("CREATE OR REPLACE VIEW " ~ trial ~ " AS " ~ sql) %}
    {% do adapter.drop_relation(trial) %}
    {% do write(script) %}
    {% do adapter.cache_dropped(existing) %}
    {% do store_result("main", response=adapter.replace_table(relation | string, script)) %}
  {% else %}
    {% call statement("main") %}{{ script }}{% endcall %}
  {% endif %}
  {{ return(stagewrite_finish_relation(relation)) }}
{% endmaterialization %}

{% materialization seed, adapter="stagewrite" %}
  {% set relation = stagewrite_prepare_relation("table") %}
  {% set table = load_agate_table() %}
  {% do store_result("agate_table", response="OK", agate_table=table) %}
  {% set query %}
    SELECT
      {% for name in table.column_names %}
        CAST(#{{ loop.index }} AS {{ config.get("column_types", {}).get(name) or adapter.convert_type(table, loop.index0) }})
          AS {{ adapter.quote(name) }}{{ "," if not loop.last }}
      {% endfor %}
    FROM (VALUES
      {%- for row in table.rows or [[none] * table.column_names | length] -%}
        ({% for value in row %}{{ stagewrite_quote_literal(value) }}{{ "," if not loop.last }}{% endfor %}){{ "," if not loop.last }}
      {%- endfor -%}
    ) {{ "WHERE false" if not table.rows }}
  {% endset %}
  {% do stagewrite_build_table(relation, query) %}
  {{ return(stagewrite_finish_relation(relation)) }}
{% endmaterialization %}
