# A command exited 0 with part of its output

**Found by** an independent tester (a model) of the clients.

**Symptom.** `query > file` on a full disk left 1,631 of 5,000 rows.

**Cause.** `PrintStream` hides write errors until `checkError` is called.

**Fix.** `OutputOption.printResult` checks it and fails. The message says that the command has run, and names its job id.

**Test.** `test_fails_if_output_is_not_written` in `python/tests/test_launcher.py`.
