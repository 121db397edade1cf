{% macro stagewrite_quote_columns(columns) %}
  {% set names = [] %}
  {% for column in columns %}{% do names.append(adapter.quote(column.name)) %}{% endfor %}
  {{ return(names) }}
{% endmacro %}

{% macro stagewrite_list_names(columns) %}
  {{ return(columns | map(attribute="name") | map("lower") | list) }}
{% endmacro %}

{% macro stagewrite_get_schema_policy() %}
  {{ return(incremental_validate_on_schema_change(config.get("on_schema_change"), default="ignore")) }}
{% endmacro %}

{# Adds those of columns that relation lacks. #}
{% macro stagewrite_add_columns(relation, columns) %}
  {% set table_names = stagewrite_list_names(adapter.get_columns_in_relation(relation)) %}
  {% for column in columns if column.name | lower not in table_names %}
    {% do run_query("ALTER TABLE " ~ relation ~ " ADD COLUMN " ~ adapter.quote(column.name) ~ " " ~ column.dtype) %}
  {% endfor %}
{% endmacro %}

{# Applies the part of on_schema_change that loses no value, and returns the model's columns that the table then has. #}
{% macro stagewrite_match_columns(relation, sql) %}
  {% set policy = stagewrite_get_schema_policy() %}
  {% set model_columns = adapter.get_column_schema_from_query(sql) %}
  {% set model_names = stagewrite_list_names(model_columns) %}
  {% set table_names = stagewrite_list_names(adapter.get_columns_in_relation(relation)) %}
  {% if policy == "fail" %}
    {% if table_names | sort != model_names | sort %}
      {% do exceptions.raise_compiler_error("on_schema_change=fail, and the model has the columns " ~ model_names ~ " in place of " ~ table_names) %}
    {% endif %}
    {% set changed_names = adapter.list_retyped_columns(relation | string, sql) %}
    {% if changed_names %}
      {% do exceptions.raise_compiler_error("on_schema_change=fail, and the columns " ~ changed_names ~ " have other types than in " ~ relation) %}
    {% endif %}
  {% endif %}
  {% do adapter.check_column_types(relation | string, sql, should_widen=policy == "sync_all_columns") %}
  {% if policy != "ignore" %}
    {% do stagewrite_add_columns(relation, model_columns) %}
    {{ return(model_columns) }}
  {% endif %}
  {% for name in table_names if name not in model_names and not config.get("job_id") %}
    {% do exceptions.raise_compiler_error("The model lacks the column " ~ name ~ " of " ~ relation ~ "; set on_schema_change") %}
  {% endfor %}
  {% set columns = [] %}
  {% for column in model_columns if column.name | lower in table_names %}{% do columns.append(column) %}{% endfor %}
  {{ return(columns) }}
{% endmacro %}

{# Runs after the model's rows are published, so that a failed model keeps every value. With --empty or --sample, a pivot lacks columns. #}
{% macro stagewrite_drop_columns(relation, model_columns) %}
  {% if stagewrite_get_schema_policy() == "sync_all_columns" and not flags.EMPTY and not invocation_args_dict.get("sample") %}
    {% for column in adapter.get_columns_in_relation(relation) if column.name | lower not in stagewrite_list_names(model_columns) %}
      {% do run_query("ALTER TABLE " ~ relation ~ " DROP COLUMN " ~ adapter.quote(column.name)) %}
    {% endfor %}
  {% endif %}
{% endmacro %}
