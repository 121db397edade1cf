"""A lambda cannot read a struct field that is a GROUP BY key, if the query has a JSON dot.

Control: the query reads the document with ->>.
"""

from support.commands import run_command
from support.scenario import IS_CONTROL, directory

currency = "document ->> 'currency'" if IS_CONTROL else "document.currency"
sql = f"""SELECT [customer.name || tag FOR tag IN tags][1] AS label, max({currency})::VARCHAR AS currency
    FROM (SELECT {{'name': 'acme'}} AS customer, ['a'] AS tags, '{{"currency": 1}}'::JSON AS document)
    GROUP BY customer.name, tags"""
outcome = run_command("run", "--table", directory / "labels", "--sql", sql)
assert outcome.exit_code == 0, outcome.error
