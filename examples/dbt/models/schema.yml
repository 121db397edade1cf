sources:
  - name: landing
    tables:
      - name: events

models:
  - name: shipments
    columns:
      - name: shipment_id
        data_tests: [unique, not_null]
      - name: lane
        data_tests:
          - relationships:
              arguments: {to: ref('rates'), field: lane}
  - name: invoices
    description: Each lane's total.
    columns:
      - name: total
        description: With 19% tax.
