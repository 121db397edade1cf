{#
  Appends that a job_id names. A build is the first run or a full refresh. Its state is in table properties:
    dbt.build-id             differs for each build, and is part of the script id of each later append
    stagewrite.build-id      equals dbt.build-id, so that the cluster refuses an append that another build has overtaken
    dbt.build-job-id         the job_id of the build
    dbt.single-job-build-id  equals dbt.build-id if the build contains only the data of its own job_id
    dbt.marked-build-id      equals dbt.build-id after stagewrite_mark_build; absent after a build of release 0.4.0
#}
{% macro stagewrite_build_job_table(relation, sql, job_id) %}
  {% set build_sql = render(model.raw_code) %}
  {# A build with --empty contains no job's data, also if the model reads a table without ref or source. #}
  {% set query = stagewrite_order_columns("FROM (" ~ sql ~ "\n) LIMIT 0" if flags.EMPTY else sql) %}
  {% set script %}
    CREATE {{ "OR REPLACE" if should_full_refresh() }} TABLE {{ relation }}
    {{ stagewrite_format_clauses({"dbt.build-id": invocation_id, "stagewrite.build-id": invocation_id, "dbt.build-job-id": "" if flags.EMPTY else job_id, "dbt.marked-build-id": "pending"}) }}
    AS {{ query }}
  {% endset %}
  {% do stagewrite_create_table(relation, query, script) %}
  {% set is_single_job_build = flags.EMPTY or (not config.get("full_refresh") and not stagewrite_may_read_more() and adapter.render_without_full_refresh(context, model.raw_code) == build_sql) %}
  {% do stagewrite_mark_build(relation, invocation_id, is_single_job_build) %}
{% endmacro %}

{# Returns whether --full-refresh may have changed the model's inputs. With a job_key, that assumption refuses nothing. #}
{% macro stagewrite_may_read_more() %}
  {{ return(flags.FULL_REFRESH and (config.get("job_key") or adapter.has_ancestor_with_full_refresh(graph.nodes, model.unique_id))) }}
{% endmacro %}

{# A rollback to a version of release 0.4.0 keeps table properties. This publishes one version after each build, and returns false if a rollback has undone it. #}
{% macro stagewrite_mark_build(relation, build_id, is_single_job_build, is_marked=false) %}
  {% set properties = "'dbt.marked-build-id' = '" ~ build_id ~ "'" ~ (", 'dbt.single-job-build-id' = '" ~ build_id ~ "'" if is_single_job_build else "") %}
  {% set mark_build = adapter.confirm_build_mark if is_marked else adapter.mark_build %}
  {{ return(mark_build("ALTER TABLE " ~ relation ~ " SET (" ~ properties ~ ")", relation ~ build_id)) }}
{% endmacro %}

{% macro stagewrite_append_job(relation, sql, job_id) %}
  {% set definition = run_query("SHOW CREATE TABLE " ~ relation)[0][0] %}
  {% set build_id = adapter.parse_build_id(definition) %}
  {% set is_single_job_build = "'dbt.single-job-build-id' = '" ~ build_id ~ "'" in definition %}
  {# A mark that follows the build later cannot show whether a rollback came between them. #}
  {% set is_marked = "'dbt.marked-build-id' = '" ~ build_id ~ "'" in definition %}
  {% set needs_mark = not build_id or "'dbt.marked-build-id'" in definition %}
  {% if build_id and "'dbt.marked-build-id' = 'pending'" in definition %}
    {# The build may still be running, so its id and its mark are left to it. Until then its rows count as unknown. #}
    {% set is_single_job_build, definition = false, "" %}
  {% elif needs_mark and not (is_marked and stagewrite_mark_build(relation, build_id, is_single_job_build, is_marked)) %}
    {# The rows are of an unknown build. It needs an id, or the next such build would leave the script ids unchanged. #}
    {% set build_id, is_single_job_build, definition = invocation_id, false, "" %}
    {% do run_query("ALTER TABLE " ~ relation ~ " SET ('dbt.build-id' = '" ~ build_id ~ "', 'stagewrite.build-id' = '" ~ build_id ~ "', 'dbt.build-job-id' = '')") %}
    {% do stagewrite_mark_build(relation, build_id, false) %}
  {% endif %}
  {% if adapter.is_build_job(definition, job_id) %}
    {% do store_raw_result("main", message="published earlier by the table's build", code="OK", rows_affected=0) %}
  {% else %}
    {# A published id drops no column, because a later id may have added it. #}
    {% set keeps_columns = not flags.EMPTY and stagewrite_get_schema_policy() == "sync_all_columns"
      and adapter.is_append_published(job_id, relation | string, build_id) %}
    {% set columns = stagewrite_match_columns(relation, sql) %}
    {% if not config.get("job_key") and not flags.EMPTY and stagewrite_may_read_more() %}
      {% do exceptions.raise_compiler_error("--full-refresh does not build " ~ relation ~ " again, but may have added the data of other job ids to its inputs. Set job_key, or exclude this model") %}
    {% endif %}
    {% set query = sql if is_single_job_build and not config.get("job_key") else stagewrite_format_key_check(relation, sql, job_id) %}
    {% set script = stagewrite_format_append(relation, query) %}
    {% if flags.EMPTY %}
      {% do stagewrite_change_rows(script) %}
    {% else %}
      {% do write(script) %}
      {% set append = adapter.try_append_once
        if is_single_job_build and config.get("job_key") and adapter.is_append_published(job_id, relation | string, build_id) else adapter.append_once %}
      {% set response = append(script, job_id, relation | string, build_id) %}
      {% if response is none %}
        {# If this job_id was published before the model had a job_key, its script has no key check. #}
        {% set script = stagewrite_format_append(relation, sql) %}
        {% set response = adapter.append_once(script, job_id, relation | string, build_id) %}
      {% endif %}
      {% do store_result("main", response=response) %}
    {% endif %}
    {% if not keeps_columns %}{% do stagewrite_drop_columns(relation, columns) %}{% endif %}
  {% endif %}
{% endmacro %}

{% macro stagewrite_format_append(relation, query) %}
  {{ return("INSERT INTO " ~ relation ~ " BY NAME FROM (" ~ query ~ "\n)") }}
{% endmacro %}

{# Returns the rows of sql, and fails if the table has the job_key of one. The check is in the append, so a finished append skips it. #}
{% macro stagewrite_format_key_check(relation, sql, job_id) %}
  {% set keys = stagewrite_to_list(config.get("job_key") or []) | map("lower") | unique | list %}
  {% set columns = [] %}
  {% for column in adapter.get_columns_in_relation(relation) if column.name | lower in keys %}
    {% do columns.append(column) %}
  {% endfor %}
  {% if not keys or columns | length != keys | length %}
    {% do exceptions.raise_compiler_error("The last build of " ~ relation ~ " may already contain the data of job_id=" ~ job_id
      ~ ". Set job_key to the columns whose values no two job ids share, such as job_key='day'; job_key=" ~ keys ~ " names no such columns of the table") %}
  {% endif %}
  {% set message = relation ~ " already has rows with the job_key of job_id=" ~ job_id
    ~ ", for example from its last build. Skip this job_id, or delete those rows and repeat it. The key is " %}
  SELECT dbt_new.* FROM ({{ sql }}
  ) AS dbt_new
  LEFT JOIN (
    SELECT DISTINCT {% for column in columns %}{{ adapter.quote(column.name) }}, {% endfor %} true AS dbt_is_present FROM {{ relation }}
  ) AS dbt_old ON
  {% for column in columns %}
    CAST(dbt_new.{{ adapter.quote(column.name) }} AS {{ column.dtype }}) IS NOT DISTINCT FROM dbt_old.{{ adapter.quote(column.name) }}{{ " AND" if not loop.last }}
  {% endfor %}
  WHERE CASE WHEN dbt_old.dbt_is_present THEN error(concat({{ stagewrite_quote_literal(message) }}, concat_ws(', '
    {%- for column in columns %}, dbt_old.{{ adapter.quote(column.name) }}{% endfor %}))) ELSE true END
{% endmacro %}

{# CREATE OR REPLACE keeps properties. Returns those that invalidate the state of a table whose model no longer has a job_id. #}
{% macro stagewrite_get_reset_properties(relation) %}
  {% set existing = load_cached_relation(relation) %}
  {% set has_state = existing is not none and existing.is_table and "'dbt.build-id'" in run_query("SHOW CREATE TABLE " ~ relation)[0][0] %}
  {{ return({"dbt.build-id": invocation_id, "stagewrite.build-id": invocation_id, "dbt.build-job-id": ""} if has_state else {}) }}
{% endmacro %}
