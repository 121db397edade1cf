"""The weighted average of a constant differs from it if the weight is random.

Control: a subquery computes the weight.
"""

from support.scenario import IS_CONTROL
from support.statements import select_rows

weight = "weight" if IS_CONTROL else "random()"
((average,),) = select_rows(
    f"SELECT wavg(100, {weight}) FROM (SELECT random() AS weight FROM range(10))"
)
assert abs(float(average) - 100) < 1e-9, f"the average is {average}, expected 100"
