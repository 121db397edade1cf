"""Compares the type of a model's column with the type that its table's first build inferred."""

import re

# The field names and the types in the output of DESCRIBE, without the lengths of arrays.
_TOKEN_PATTERN = re.compile(
    r"""
    "[^"]*" | DECIMAL\(\d+,\d+\) | ENUM\((?:'[^']*'|[, ])*\)
    | TIMESTAMP\ WITH\ TIME\ ZONE | [^\W\d]\w*
    """,
    re.VERBOSE,
)
_INTEGER_PATTERN = re.compile(r"U?(TINYINT|SMALLINT|INTEGER|BIGINT|HUGEINT)")
_DECIMAL_PATTERN = re.compile(r"DECIMAL\((?P<precision>\d+),(?P<scale>\d+)\)")
# A table stores the types of one tuple alike.
_EQUIVALENT_TYPES = (
    ("TIME", "TIME_NS"),
    ("TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS"),
    ("TIMESTAMP WITH TIME ZONE", "TIMESTAMPTZ_NS"),
)


def is_lossless_conversion(model_type: str, table_type: str) -> bool:
    """Return whether a cast keeps each value or fails. DOUBLE may approximate a number."""
    if model_type == '"NULL"' or table_type == "VARCHAR":
        return True
    sources, targets = (
        _TOKEN_PATTERN.findall(text.upper()) for text in (model_type, table_type)
    )
    return len(sources) == len(targets) and all(map(_fits_type, sources, targets))


def is_promotion(table_type: str, model_type: str) -> bool:
    """Return whether `model_type` is wider, and ALTER COLUMN can change `table_type` to it."""
    old, new = map(_DECIMAL_PATTERN.fullmatch, (table_type, model_type))
    if old and new:
        return old["scale"] == new["scale"] and int(old["precision"]) < int(
            new["precision"]
        )
    return (table_type, model_type) in (("INTEGER", "BIGINT"), ("FLOAT", "DOUBLE"))


def _fits_type(source: str, target: str) -> bool:
    # DESCRIBE quotes the field names of a table, but not those of a query.
    if source.strip('"') in (target.strip('"'), "NULL") or target == "VARCHAR":
        return True
    source_scale, target_scale = _find_scale(source), _find_scale(target)
    if source_scale is not None and target_scale is not None:
        return source_scale <= target_scale
    if target == "DOUBLE":
        return source_scale is not None or source == "FLOAT"
    if source == "DATE":
        return target.startswith("TIMESTAMP")
    return any(source in types and target in types for types in _EQUIVALENT_TYPES)


def _find_scale(type_name: str) -> int | None:
    if match := _DECIMAL_PATTERN.fullmatch(type_name):
        return int(match["scale"])
    return 0 if _INTEGER_PATTERN.fullmatch(type_name) else None
