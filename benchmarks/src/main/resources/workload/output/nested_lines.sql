-- Wide rows with structs, lists and a map.
SELECT l_orderkey, l_linenumber, l_comment,
  {'product': l_partkey, 'vendor': l_suppkey, 'quantity': l_quantity} AS item,
  [l_extendedprice, l_discount, l_tax] AS amounts,
  [{'kind': 'ship', 'day': l_shipdate}, {'kind': 'commit', 'day': l_commitdate}, {'kind': 'receipt', 'day': l_receiptdate}] AS milestones,
  MAP {'mode': l_shipmode, 'instruction': l_shipinstruct, 'flag': l_returnflag, 'status': l_linestatus} AS attributes
FROM lineitem
