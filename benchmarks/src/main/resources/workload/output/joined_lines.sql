-- A join that writes every row.
SELECT l_orderkey, l_linenumber, l_partkey, l_quantity, l_extendedprice, l_discount, l_shipdate, l_shipmode,
  o_orderdate, o_orderpriority, c_custkey, c_name, c_mktsegment
FROM lineitem
JOIN orders ON o_orderkey = l_orderkey
JOIN customer ON c_custkey = o_custkey
