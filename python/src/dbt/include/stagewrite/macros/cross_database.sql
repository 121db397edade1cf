{# dbt's cross-database macros whose default SQL is not DuckDB's. #}
{% macro stagewrite__equals(expr1, expr2) -%}
  (({{ expr1 }}) {{ "IS NOT DISTINCT FROM" if adapter.behavior.enable_truthy_nulls_equals_macro.no_warn else "=" }} ({{ expr2 }}))
{%- endmacro %}

{% macro stagewrite__date(year, month, day) -%}
  DATE '{{ modules.datetime.date(year, month, day).isoformat() }}'
{%- endmacro %}

{# DuckDB cannot choose a date function's overload for a string literal. A cast to TIMESTAMP would drop the offset or zone after its time. #}
{% macro stagewrite_format_time(expression) -%}
  {%- set text = expression | string | trim -%}
  ({{ expression }})
  {%- if modules.re.fullmatch("'[^']*'", text) -%}
    ::{{ "TIMESTAMPTZ" if modules.re.search(":[0-9.]+ *[-+A-Za-z]", text) else "TIMESTAMP" }}
  {%- endif -%}
{%- endmacro %}

{% macro stagewrite__dateadd(datepart, interval, from_date_or_timestamp) -%}
  ({{ stagewrite_format_time(from_date_or_timestamp) }} + INTERVAL ({{ interval }}) {{ datepart }})
{%- endmacro %}

{% macro stagewrite__date_trunc(datepart, date) -%}
  date_trunc('{{ datepart }}', {{ stagewrite_format_time(date) }})
{%- endmacro %}

{# dbt counts the boundaries between two times. Its weeks start on Sunday, and DuckDB's on Monday. #}
{% macro stagewrite__datediff(first_date, second_date, datepart) -%}
  {%- if datepart | lower == "week" -%}
    ({{ stagewrite__datediff(
      stagewrite__date_trunc("week", stagewrite__dateadd("day", 1, first_date)),
      stagewrite__date_trunc("week", stagewrite__dateadd("day", 1, second_date)),
      "day") }} // 7)
  {%- else -%}
    date_diff('{{ datepart }}', {{ stagewrite_format_time(first_date) }}, {{ stagewrite_format_time(second_date) }})
  {%- endif -%}
{%- endmacro %}

{% macro stagewrite__listagg(measure, delimiter_text, order_by_clause, limit_num) -%}
  {%- if limit_num -%}
    list_aggregate(
      list_slice(list_filter(list({{ measure }} {{ order_by_clause or "" }}), lambda dbt_item: dbt_item IS NOT NULL), 1, {{ limit_num }}),
      'string_agg', {{ delimiter_text }})
  {%- else -%}
    string_agg({{ measure }}, {{ delimiter_text }} {{ order_by_clause or "" }})
  {%- endif -%}
{%- endmacro %}

{% macro stagewrite__safe_cast(field, type) -%}
  TRY_CAST({{ field }} AS {{ type }})
{%- endmacro %}
