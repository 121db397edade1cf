"""json_each and other JSON functions print a document's number from a DOUBLE.

Control: the number is exact in a DOUBLE.
"""

from support.scenario import IS_CONTROL
from support.statements import select_rows

number = "12.5" if IS_CONTROL else "12345678901234567.89"
document = f"""'{{"a": {number}}}'"""
(row,) = select_rows(
    f"""SELECT (SELECT value::VARCHAR FROM json_each({document})),
        (SELECT value::VARCHAR FROM json_tree({document}) WHERE key = 'a'),
        json_transform({document}, '{{"a": "VARCHAR"}}').a,
        json_array('{number}'::JSON)::VARCHAR"""
)
assert row == [number, number, number, f"[{number}]"], f"{number} became {row}"
