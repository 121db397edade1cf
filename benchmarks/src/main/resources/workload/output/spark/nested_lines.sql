-- Wide rows with structs, lists and a map.
SELECT l_orderkey, l_linenumber, l_comment,
  named_struct('product', l_partkey, 'vendor', l_suppkey, 'quantity', l_quantity) AS item,
  array(l_extendedprice, l_discount, l_tax) AS amounts,
  array(named_struct('kind', 'ship', 'day', l_shipdate), named_struct('kind', 'commit', 'day', l_commitdate),
    named_struct('kind', 'receipt', 'day', l_receiptdate)) AS milestones,
  map('mode', l_shipmode, 'instruction', l_shipinstruct, 'flag', l_returnflag, 'status', l_linestatus) AS attributes
FROM lineitem
