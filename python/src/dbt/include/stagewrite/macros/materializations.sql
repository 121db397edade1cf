{# Each materialization publishes its rows by one statement, so readers never see a missing or partial table. #}
{% macro stagewrite_prepare_relation(type) %}
  {{ run_hooks(pre_hooks, inside_transaction=false) }}
  {{ run_hooks(pre_hooks, inside_transaction=true) }}
  {% do apply_grants(this, config.get("grants"), should_revoke=false) %}
  {% set existing = load_cached_relation(this) %}
  {% if existing is not none and existing.type != type %}
    {% do adapter.drop_relation(existing) %}
  {% endif %}
  {{ return(this.incorporate(type=type)) }}
{% endmacro %}

{% macro stagewrite_finish_relation(relation) %}
  {% do persist_docs(relation, model) %}
  {{ run_hooks(post_hooks, inside_transaction=true) }}
  {{ run_hooks(post_hooks, inside_transaction=false) }}
  {{ return({"relations": [relation]}) }}
{% endmacro %}

{% materialization table, adapter="stagewrite" %}
  {% set relation = stagewrite_prepare_relation("table") %}
  {% call statement("main") %}{{ create_table_as(false, relation, sql) }}{% endcall %}
  {{ return(stagewrite_finish_relation(relation)) }}
{% endmaterialization %}

{% materialization view, adapter="stagewrite" %}
  {% set relation = stagewrite_prepare_relation("view") %}
  {% call statement("main") %}CREATE OR REPLACE VIEW {{ relation }} AS {{ sql }}{% endcall %}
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
  {% call statement("main") %}{{ create_table_as(false, relation, query) }}{% endcall %}
  {{ return(stagewrite_finish_relation(relation)) }}
{% endmaterialization %}
