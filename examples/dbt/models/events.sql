-- The job id names the data, so a repeated night adds no row.
{{ config(materialized="incremental", job_id="events-" ~ var("day"), partition_by="day") }}

SELECT * FROM {{ source("landing", "events") }} WHERE day = '{{ var("day") }}'
