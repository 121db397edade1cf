# A command started with a library that another was deleting

- **Found by:** an independent tester (a model) of the clients, whose nodes lacked jars after a `git pull`.
- **Cause:** In a checkout, `bin/stagewrite` deleted the outdated library in place. That made the directory newer than the sources, so a concurrent command took it for current.
- **Fix:** The directory is renamed first.
- **Test:** `test_rebuild_never_exposes_partial_library`. Without the fix, the emptied directory remained.
