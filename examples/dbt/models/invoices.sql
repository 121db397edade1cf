{{ config(materialized="table") }}

SELECT lane, sum(amount) AS total FROM {{ ref("invoice_lines") }} GROUP BY lane
