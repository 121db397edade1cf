"""Files of a --sort-by job overlap if the result is far larger than its estimate.

A result that is estimated as small goes to one exchange partition, which is later
divided among batches that each sort only their own rows. Control: a filter with the
same rows and a large estimate.
"""

import numpy
import pyarrow.parquet

from support.commands import run_checked
from support.scenario import IS_CONTROL, directory, require_setup
from support.tables import connection, list_data_files

ROW_COUNT = 500_000
SIGNATURE_BYTES = 100

(directory / "events").mkdir()
generator = numpy.random.default_rng(0)
for index in range(16):
    signatures = pyarrow.py_buffer(generator.bytes(SIGNATURE_BYTES * ROW_COUNT))
    rows = pyarrow.table(
        {
            "customer_id": numpy.where(
                generator.random(ROW_COUNT) < 0.9,
                7,
                generator.integers(8, 5000, ROW_COUNT),
            ),
            "shipment_id": generator.integers(0, 1_000_000_000, ROW_COUNT),
            "signature": pyarrow.FixedSizeBinaryArray.from_buffers(
                pyarrow.binary(SIGNATURE_BYTES), ROW_COUNT, [None, signatures]
            ),
        }
    )
    pyarrow.parquet.write_table(
        rows,
        directory / f"events/{index}.parquet",
        compression="none",
        use_dictionary=["customer_id"],
    )
table = directory / "shipments"
run_checked(
    "run",
    "--table",
    table,
    "--input",
    f"events={directory}/events",
    "--sort-by",
    "shipment_id",
    "--sql",
    f"FROM events WHERE customer_id {'< 8' if IS_CONTROL else '= 7'}",
    environment={"STAGEWRITE_JAVA_OPTIONS": "-Xmx2g -XX:ActiveProcessorCount=4"},
)
ranges = connection.execute(f"""SELECT min(shipment_id), max(shipment_id)
    FROM read_parquet({list_data_files(table)}, filename = true)
    GROUP BY filename ORDER BY ALL""").fetchall()
require_setup(len(ranges) > 1, f"file_count={len(ranges)}, expected more than 1")
assert all(
    ranges[index - 1][1] <= ranges[index][0] for index in range(1, len(ranges))
), f"the files overlap in shipment_id: {ranges}"
